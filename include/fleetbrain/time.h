#pragma once

#include <chrono>
#include <cstdint>

namespace fleetbrain {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// CLOCK_BOOTTIME of one machine. Time points of different tags do not compare or subtract.
template <typename Tag>
struct BootClock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;
};

// The clock of a robot, the only clock that motion safety depends on.
using RobotTime = BootClock<struct RobotClockTag>::time_point;
// The clock of a brain process.
using BrainTime = BootClock<struct BrainClockTag>::time_point;
// Calendar time. It can step, so it labels records and never decides a timeout.
using WallTime = std::chrono::sys_time<Duration>;

// Reads CLOCK_BOOTTIME. Takes no lock and does not allocate.
Duration read_boot_clock() noexcept;
inline RobotTime read_robot_clock() noexcept { return RobotTime{read_boot_clock()}; }
inline BrainTime read_brain_clock() noexcept { return BrainTime{read_boot_clock()}; }

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}
constexpr Duration scale_duration(Duration duration, double factor) {
  const double nanoseconds = static_cast<double>(duration.count()) * factor;
  return Duration{static_cast<std::int64_t>(nanoseconds + (nanoseconds < 0 ? -0.5 : 0.5))};
}
constexpr Duration from_seconds(double seconds) { return scale_duration(1s, seconds); }
constexpr Duration from_milliseconds(double milliseconds) {
  return scale_duration(1ms, milliseconds);
}

// Nanoseconds since the clock's origin, as written to the wire and to disk.
template <typename Clock>
constexpr std::int64_t to_nanoseconds(std::chrono::time_point<Clock, Duration> time) {
  return time.time_since_epoch().count();
}

}  // namespace fleetbrain

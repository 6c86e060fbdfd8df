#pragma once

#include <algorithm>
#include <atomic>

#include "fleetbrain/time.h"

namespace fleetbrain {

// An interval in which the robot's process may not have run.
struct HostStall {
  RobotTime start_time = RobotTime::min();
  RobotTime end_time = RobotTime::min();

  // The most by which the stall has delayed a packet that was in flight between these times.
  [[nodiscard]] Duration get_max_delay(RobotTime send_time, RobotTime arrival_time) const {
    return start_time < arrival_time && end_time > send_time ? end_time - start_time : 0ns;
  }
};

// Finds the stalls of the robot's host by the gaps between its ticks. The session's own timers are
// too far apart for that, and a stalled virtual machine stamps its packets late too.
class StallMonitor {
 public:
  explicit StallMonitor(Duration tick_period)
      : tick_period_(tick_period), mean_interval_(tick_period) {}

  // The tick half.
  void record_tick(RobotTime now) noexcept {
    const RobotTime previous_time = tick_time_.load(std::memory_order_relaxed);
    if (previous_time != RobotTime::max()) {
      if (is_stall(previous_time, now)) {
        start_time_.store(previous_time, std::memory_order_relaxed);
        end_time_.store(now, std::memory_order_relaxed);
      }
      const Duration mean = mean_interval_.load(std::memory_order_relaxed);
      mean_interval_.store(mean + (std::min(now - previous_time, 2 * mean) - mean) / kMeanTickCount,
                           std::memory_order_relaxed);
    }
    tick_time_.store(now, std::memory_order_release);
  }

  // The session half, which can run before the first tick after a stall.
  [[nodiscard]] HostStall get_newest_stall(RobotTime now) const {
    const RobotTime tick_time = tick_time_.load(std::memory_order_acquire);
    if (tick_time < now && is_stall(tick_time, now)) {
      return {tick_time, now};
    }
    const RobotTime end_time = end_time_.load(std::memory_order_relaxed);
    return {std::min(start_time_.load(std::memory_order_relaxed), end_time), end_time};
  }

 private:
  static constexpr int kMeanTickCount = 32;

  // A loop that is always slower than `tick_period_` does not stall.
  [[nodiscard]] bool is_stall(RobotTime start_time, RobotTime end_time) const noexcept {
    return end_time - start_time >
           std::max(tick_period_, mean_interval_.load(std::memory_order_relaxed)) * 3 / 2;
  }

  Duration tick_period_;
  std::atomic<Duration> mean_interval_;
  std::atomic<RobotTime> tick_time_ = RobotTime::max();
  std::atomic<RobotTime> start_time_ = RobotTime::min();
  std::atomic<RobotTime> end_time_ = RobotTime::min();
};

static_assert(std::atomic<RobotTime>::is_always_lock_free);

}  // namespace fleetbrain

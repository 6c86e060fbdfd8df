#pragma once

#include <cstdint>
#include <limits>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Totals since the start of the process.
struct PacketCounts {
  std::uint64_t request_count = 0;
  std::uint64_t probe_count = 0;
  std::uint64_t ledger_call_count = 0;
  std::uint64_t discarded_count = 0;  // Read from the socket, and not opened.
  std::uint64_t expired_count = 0;    // Those of them that had waited too long for any robot.
};

// Estimates how many requests or probes a second a brain can read and answer. Behind a fast policy
// the limit is the core, which one thread at a time runs, or the CPU time of the shards. Performs
// no I/O and reads no clock.
class PacketCapacityMeter {
 public:
  static constexpr Duration kWindow = 250ms;
  // An average follows a change in a few windows, and so ignores the boots of a cold start.
  static constexpr double kWindowWeight = 0.3;
  // Below this rate wake-ups dominate the time per request, and it says nothing about the limit.
  static constexpr double kMinRateHz = 3200;
  // For the requests of served robots. The rest is left to ledger calls, shed robots and probes.
  static constexpr double kMaxBusyFraction = 0.8;
  // A longer interval is a pause of the process.
  static constexpr Duration kMaxBusyInterval = 20ms;

  // Call it for each interval in which a thread ran the core. Returns whether to call
  // finish_window.
  bool record_busy_interval(BrainTime start_time, BrainTime end_time);
  // `utilization` is the busy fraction of the busiest resource other than the core.
  void finish_window(BrainTime now, const PacketCounts& counts, double utilization);
  // Infinite if unknown. Never below kMinRateHz, so a flood cannot stop an ordinary brain.
  [[nodiscard]] double get_capacity_hz() const { return capacity_hz_; }
  // See DriverLimits::spare_hz.
  [[nodiscard]] double get_spare_hz() const { return capacity_hz_ * (1 / kMaxBusyFraction - 1); }
  [[nodiscard]] double get_probe_rate_hz() const { return probe_rate_hz_; }
  // Whether the newest window had requests at kMinRateHz or more.
  [[nodiscard]] bool is_rate_high() const { return is_rate_high_; }

 private:
  BrainTime window_start_time_;
  Duration busy_time_{};
  PacketCounts window_start_counts_;
  bool is_rate_high_ = false;
  double seconds_per_request_ = 0;
  double probe_rate_hz_ = 0;
  double capacity_hz_ = std::numeric_limits<double>::infinity();
};

}  // namespace fleetbrain

#pragma once

#include <cstdint>
#include <limits>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Estimates how many requests or probes a second a brain can read and answer. Behind a fast policy
// the limit is the core, which one thread at a time runs, or the shards. Performs no I/O and reads
// no clock.
class PacketCapacityMeter {
 public:
  static constexpr Duration kWindow = 250ms;
  // An average follows a change in a few windows, and so ignores the boots of a cold start.
  static constexpr double kWindowWeight = 0.3;
  // Below this rate wake-ups dominate the time per request, and it says nothing about the limit.
  static constexpr double kMinRateHz = 3200;
  // The rest is left to the policy's call and the other threads, which can be on the same core.
  static constexpr double kMaxBusyFraction = 0.9;
  // A longer interval is a pause of the process.
  static constexpr Duration kMaxBusyInterval = 20ms;

  // The busy fraction of the busiest shard's thread.
  void set_shard_utilization(double utilization) { shard_utilization_ = utilization; }
  // Call it for each interval in which a thread ran the core. The counts are cumulative.
  void record_busy_interval(BrainTime start_time, BrainTime end_time, std::uint64_t request_count,
                            std::uint64_t probe_count);
  // Infinite if unknown. Never below kMinRateHz, so a flood cannot stop an ordinary brain.
  [[nodiscard]] double get_capacity_hz() const { return capacity_hz_; }
  // The part of that capacity that probes take.
  [[nodiscard]] double get_probe_rate_hz() const { return probe_rate_hz_; }
  // Whether the newest window had requests at kMinRateHz or more.
  [[nodiscard]] bool is_rate_high() const { return is_rate_high_; }

 private:
  BrainTime window_start_time_;
  Duration busy_time_{};
  double shard_utilization_ = 0;
  std::uint64_t window_start_request_count_ = 0;
  std::uint64_t window_start_probe_count_ = 0;
  bool is_rate_high_ = false;
  double seconds_per_request_ = 0;
  double probe_rate_hz_ = 0;
  double capacity_hz_ = std::numeric_limits<double>::infinity();
};

}  // namespace fleetbrain

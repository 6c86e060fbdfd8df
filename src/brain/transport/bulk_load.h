#pragma once

#include <cstdint>

namespace fleetbrain {

// The measured load of the bulk packets of one PacketShard, or the sum of a brain's.
struct BulkLoad {
  // The scheduler lowers rates to hold this fraction, which leaves room for bursts and failovers.
  static constexpr double kTargetBusyFraction = 0.7;
  // Beyond it, whole messages are dropped.
  static constexpr double kMaxBusyFraction = 0.85;
  static_assert(kTargetBusyFraction < kMaxBusyFraction);

  double busy_fraction = 0;  // Of a thread's time. In a sum, that of the busiest shard.
  // These exclude dropped messages.
  double bytes_per_s = 0;
  double packets_per_s = 0;
  double messages_per_s = 0;
  std::uint64_t dropped_message_count = 0;  // Since the start of the process.

  // The rates above over their limits.
  [[nodiscard]] double get_utilization() const { return busy_fraction / kTargetBusyFraction; }
  // The limit of a rate above; 0 while it is unknown.
  [[nodiscard]] double compute_limit(double rate) const {
    return busy_fraction > 0 ? rate / get_utilization() : 0;
  }
};

}  // namespace fleetbrain

#pragma once

#include <cstddef>
#include <limits>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Estimates how many chunks a second a brain can read, seal and send. One thread at a time does
// that work, so behind a fast policy it is the limit. Performs no I/O and reads no clock.
class PacketCapacityMeter {
 public:
  static constexpr Duration kWindow = 250ms;
  // Below this rate wake-ups dominate the time per chunk, and it says nothing about the limit.
  static constexpr double kMinRateHz = 3200;
  // The rest is left to the policy's call and the other threads, which can be on the same core.
  static constexpr double kMaxBusyShare = 0.9;
  // A longer interval is a pause of the process.
  static constexpr Duration kMaxBusyInterval = 20ms;

  void record_chunks(std::size_t chunk_count) { chunk_count_ += chunk_count; }
  // Call it for each interval in which a thread handled packets.
  void record_busy_interval(BrainTime start_time, BrainTime end_time);
  // Infinite if unknown. Never below kMinRateHz, so a flood cannot stop an ordinary brain.
  [[nodiscard]] double get_capacity_hz() const { return capacity_hz_; }

 private:
  BrainTime window_start_time_;
  Duration busy_time_{};
  std::size_t chunk_count_ = 0;
  double seconds_per_chunk_ = 0;
  double capacity_hz_ = std::numeric_limits<double>::infinity();
};

}  // namespace fleetbrain

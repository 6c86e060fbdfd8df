#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The queueing delay that counts as full congestion. It is above the scheduling jitter of a host,
// and below the shortest queue of an access point.
inline constexpr Duration kCongestedQueueingDelay = 12ms;

// Estimates the queueing delay of one direction of the path to one brain: the one-way delay above
// its minimum. The offset between the two clocks cancels.
class QueueEstimator {
 public:
  // `transit_time_us` is the arrival time of a message's first packet less its send time, each on
  // its own clock, modulo 2^32. `elapsed` is the time that the sample stands for.
  void add_sample(std::uint32_t transit_time_us, Duration round_trip, Duration elapsed);
  // The next sample is from another brain's clock, and is assumed to find the same queue.
  void reset_clock() { transit_time_us_.reset(); }

  // Of the newest sample, with its jitter.
  [[nodiscard]] Duration get_excess_delay() const { return delay_ - base_delay_; }
  // The part of it that jitter does not explain. The first of a message's `packet_count` packets
  // to arrive has that much less jitter than one packet.
  [[nodiscard]] Duration get_queueing_delay(std::size_t packet_count) const;

 private:
  std::optional<std::uint32_t> transit_time_us_;
  // These three delays are relative to the first sample.
  Duration delay_{};
  Duration base_delay_{};
  Duration standing_delay_{};  // The minimum during standing_time_.
  Duration standing_time_{};   // For which every sample has been congested.
  Duration change_{};          // From the previous sample to the newest.
  Duration jitter_{};          // About the mean of an exponential extra delay.
  int jitter_sample_count_ = 0;
};

}  // namespace fleetbrain

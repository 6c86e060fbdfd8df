#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The first of this many packets to arrive has almost no jitter.
inline constexpr std::size_t kLargeMessagePacketCount = 8;

// Estimates the queueing delay on the way to the owner: the one-way delay above its minimum, the
// base delay. The offset between the two clocks cancels.
class QueueEstimator {
 public:
  // `transit_time_us` is the arrival time of a message's first packet less its send time, each on
  // its own clock, modulo 2^32. `round_trip` excludes the time that the brain held the message.
  void add_sample(std::uint32_t transit_time_us, Duration round_trip, bool is_probe);
  // The next sample is from another brain's clock, and is assumed to find the same queue.
  void reset_clock() { transit_time_us_.reset(); }

  // The standing delay is the minimum since the last reset.
  void reset_standing_delay() { standing_range_.reset(); }
  // The samples since then differ by less than `tolerance`, besides the jitter of small messages.
  [[nodiscard]] bool is_delay_constant(Duration tolerance, bool is_message_large) const;
  // Takes the standing delay as the path's own.
  void accept_standing_delay();

  // Of the newest sample, with its jitter.
  [[nodiscard]] Duration get_excess_delay() const { return delay_ - base_delay_; }
  // The part of it that jitter does not explain. The first of a message's `packet_count` packets
  // to arrive has that much less jitter than one packet.
  [[nodiscard]] Duration get_queueing_delay(std::size_t packet_count) const;

 private:
  std::optional<std::uint32_t> transit_time_us_;
  // These three are relative to the first sample.
  Duration delay_{};
  Duration base_delay_{};
  std::optional<std::pair<Duration, Duration>> standing_range_;
  Duration min_round_trip_ = 1h;  // Of requests.
  Duration change_{};             // From the previous sample to the newest.
  Duration jitter_{};             // About the mean of an exponential extra delay.
  int jitter_sample_count_ = 0;
  bool is_below_base_ = false;  // The newest sample was, by more than jitter explains.
};

}  // namespace fleetbrain

#include "robot/session/queue_estimator.h"

#include <algorithm>
#include <utility>

namespace fleetbrain {

void QueueEstimator::add_sample(std::uint32_t transit_time_us, Duration round_trip, bool is_probe) {
  const Duration change =
      1us * static_cast<std::int32_t>(transit_time_us - transit_time_us_.value_or(transit_time_us));
  // One packet on a shorter route, such as a replayed copy, must not lower the base delay.
  const bool was_below_base =
      std::exchange(is_below_base_, delay_ + change < base_delay_ - jitter_ / 2 - 1ms);
  if (is_below_base_ && !was_below_base) {
    return;
  }
  transit_time_us_ = transit_time_us;
  delay_ += change;
  const auto [minimum, maximum] = standing_range_.value_or(std::pair(delay_, delay_));
  // A probe has more jitter than a large request.
  standing_range_ = {std::min(minimum, delay_), is_probe ? maximum : std::max(maximum, delay_)};

  // The jitter of RFC 3550, from reversals only: a queue grows or drains over many samples.
  const bool is_reversal = (change < 0ns) != (std::exchange(change_, change) < 0ns);
  jitter_sample_count_ = std::min(jitter_sample_count_ + 1, 16);
  jitter_ += ((is_reversal ? std::chrono::abs(change) : 0ns) - jitter_) / jitter_sample_count_;

  // A queue lengthens the round trip too. Any excess beyond that is drift, or a new clock.
  // The first requests may all find a queue, so a probe counts too, with time for a larger message.
  min_round_trip_ = std::min(min_round_trip_, round_trip + (is_probe ? 8ms : 0ms));
  const Duration max_excess = is_probe ? round_trip : round_trip - min_round_trip_;
  base_delay_ = std::clamp(base_delay_, delay_ - max_excess, delay_);
}

bool QueueEstimator::is_delay_constant(Duration tolerance, bool is_message_large) const {
  const auto [minimum, maximum] = standing_range_.value_or(std::pair(delay_, delay_));
  return maximum - minimum < tolerance + (is_message_large ? 0ns : 10 * jitter_);
}

void QueueEstimator::accept_standing_delay() {
  const Duration increase =
      standing_range_ ? std::max(standing_range_->first - base_delay_, 0ns) : 0ns;
  base_delay_ += increase;
  min_round_trip_ += 2 * increase;
  reset_standing_delay();
}

Duration QueueEstimator::get_queueing_delay(std::size_t packet_count) const {
  // A small message's delay counts only as far as the previous sample confirms it. Exponential
  // jitter exceeds 3 * jitter_ in two consecutive samples about once in 100.
  const Duration noise = packet_count < kLargeMessagePacketCount
                             ? std::max(change_, 0ns) + 3 * jitter_
                             : 3 * jitter_ / static_cast<std::int64_t>(packet_count);
  return std::max(get_excess_delay() - noise, 0ns);
}

}  // namespace fleetbrain

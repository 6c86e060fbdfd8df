#include "robot/session/queue_estimator.h"

#include <algorithm>
#include <utility>

namespace fleetbrain {
namespace {

// The base delay rises at this rate, which exceeds the drift between two clocks.
constexpr double kBaseDelayDrift = 5e-4;
// A queue drains within this time once its senders back off. A delay that remains is the path's.
constexpr Duration kMaxStandingTime = 3s;
// Two consecutive samples of exponential jitter exceed this multiple of jitter_ once in 100.
constexpr int kJitterFactor = 3;

}  // namespace

void QueueEstimator::add_sample(std::uint32_t transit_time_us, Duration round_trip,
                                Duration elapsed) {
  const Duration change =
      1us * static_cast<std::int32_t>(transit_time_us - transit_time_us_.value_or(transit_time_us));
  transit_time_us_ = transit_time_us;
  delay_ += change;
  // The jitter of RFC 3550, from reversals only: a queue grows or drains over many samples.
  const bool is_reversal = (change < 0ns) != (std::exchange(change_, change) < 0ns);
  jitter_sample_count_ = std::min(jitter_sample_count_ + 1, 16);
  jitter_ += ((is_reversal ? std::chrono::abs(change) : 0ns) - jitter_) / jitter_sample_count_;
  base_delay_ = std::min(base_delay_ + scale_duration(elapsed, kBaseDelayDrift), delay_);
  if (get_excess_delay() > round_trip) {
    base_delay_ = delay_;  // The brain's machine has restarted with another clock.
  }

  standing_delay_ = standing_time_ > 0ns ? std::min(standing_delay_, delay_) : delay_;
  standing_time_ = get_excess_delay() > kCongestedQueueingDelay ? standing_time_ + elapsed : 0ns;
  if (standing_time_ > kMaxStandingTime) {
    base_delay_ = standing_delay_;
    standing_time_ = {};
  }
}

Duration QueueEstimator::get_queueing_delay(std::size_t packet_count) const {
  // One packet's delay counts only if the previous sample confirms it.
  const Duration unconfirmed = packet_count == 1 ? std::max(change_, 0ns) : 0ns;
  const Duration jitter = kJitterFactor * jitter_ / static_cast<std::int64_t>(packet_count);
  return std::max(get_excess_delay() - unconfirmed - jitter, 0ns);
}

}  // namespace fleetbrain

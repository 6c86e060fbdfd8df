#include "robot/session/delay_estimator.h"

#include <algorithm>
#include <span>

namespace fleetbrain {
namespace {

// The margin above the turnaround quantile, as shares of the quantile and of the period.
constexpr double kRelativeMargin = 0.15;
constexpr double kPeriodMargin = 0.15;
// The margin of a robot in fallback, as a share of the period. A miss costs it one period, however
// long the turnaround is, so this margin does not grow with the turnaround.
constexpr double kFallbackMargin = 0.2;
// A chunk should start this share of the period before the previous one expires.
constexpr double kCoverageMargin = 0.05;
// The lower bound of the delay, as a share of the period. Plans are on average half a period old
// anyway, so a shorter delay would gain little.
constexpr double kMinDelayFraction = 0.6;
// A missed deadline raises the delay by this factor; each later chunk lowers that floor again. The
// decay balances at about 1% of missed deadlines.
constexpr double kMissedDeadlineFactor = 1.15;
constexpr double kFloorDecayFactor = 0.9985;
// A sample this many times shorter than the ones before it shows that their cause has ended.
constexpr int kStepRatio = 3;
constexpr int kRepeatedRefusalCount = 2;
// Refusals alone raise the delay to at most this in one step. The robot is in fallback for all of
// that delay, which must leave most of the 2 s of P4 for a failover, whatever the horizon is.
constexpr Duration kMaxUnmeasuredDelay = 500ms;
// This many answers in a row show that a stall of the robot, the link or the brain has ended. The
// longest of them then bounds the quantile, and the quantile bounds the floor.
constexpr std::size_t kRecoverySampleCount = 6;
constexpr double kMaxQuantileRatio = 1.5;
constexpr Duration kMaxQuantileExcess = 10ms;
constexpr double kMaxFloorRatio = 1.7;

}  // namespace

void SampleWindow::add_sample(Duration sample) {
  microseconds_[sample_count_++ % kCapacity] =
      static_cast<std::uint32_t>(std::clamp<Duration>(sample, 0ns, 1h) / 1us);
  ++recent_count_;
  std::uint32_t largest = 0;
  std::uint32_t second_largest = 0;
  for (const std::uint32_t value : microseconds_) {
    second_largest = std::max(second_largest, std::min(largest, value));
    largest = std::max(largest, value);
  }
  high_quantile_ = 1us * (sample_count_ == 1 ? largest : second_largest);
  high_quantile_ = std::min(
      high_quantile_, scale_duration(find_newest_maximum(kRecoverySampleCount), kMaxQuantileRatio) +
                          kMaxQuantileExcess);
}

Duration SampleWindow::find_newest_maximum(std::size_t count) const {
  std::uint32_t maximum = 0;
  for (std::size_t age = 1; age <= count; ++age) {
    maximum = std::max(maximum, microseconds_[(sample_count_ - age) % kCapacity]);
  }
  return 1us * maximum;
}

Duration SampleWindow::get_minimum() const {
  const auto samples = std::span(microseconds_).first(std::min(sample_count_, kCapacity));
  return samples.empty() ? 0us : 1us * std::ranges::min(samples);
}

Duration SampleWindow::get_recent_maximum() const {
  const Duration newest = find_newest_maximum(std::min<std::size_t>(recent_count_, 1));
  const Duration maximum = find_newest_maximum(std::min<std::size_t>(recent_count_, 3));
  return maximum > kStepRatio * newest ? newest : maximum;
}

DelayEstimator::DelayEstimator(Duration nominal_period, Duration horizon)
    : min_delay_(std::min(scale_duration(nominal_period, kMinDelayFraction), horizon / 8)),
      initial_delay_(std::min(nominal_period, horizon / 4)),
      max_delay_(horizon / 2) {}

Duration DelayEstimator::get_delay() const {
  const Duration measured_delay =
      scale_duration(turnarounds_.get_high_quantile(), 1 + kRelativeMargin) +
      scale_duration(initial_delay_, kPeriodMargin);
  return std::min(max_delay_,
                  std::max({turnarounds_.is_full() ? min_delay_ : initial_delay_, measured_delay,
                            expected_hold_time_ + get_round_trip(), missed_deadline_floor_}));
}

// A brain refuses a request whose delay is too short for the reported round trip. Older samples
// therefore do not count when the delay rests on the newest ones, or has not sufficed.
Duration DelayEstimator::choose_round_trip(Duration delay) const {
  if (refusal_count_ < kRepeatedRefusalCount && delay >= get_delay()) {
    return get_round_trip();
  }
  const Duration recent = round_trips_.get_recent_maximum();
  // A new owner has given no sample yet, so the link's shortest round trip stands in.
  return std::min(get_round_trip(),
                  recent > 0ns ? recent : std::max(initial_delay_ / 2, round_trips_.get_minimum()));
}

// Without a chunk, all of the delay is fallback time, so neither past slow answers nor a wide
// margin may decide it.
Duration DelayEstimator::choose_fallback_delay(Duration period) const {
  const Duration delay = std::min(get_delay(), get_recent_delay());
  if (!turnarounds_.is_full()) {
    return delay;
  }
  return std::min(delay,
                  std::max({get_turnaround() + scale_duration(period, kFallbackMargin),
                            expected_hold_time_ + get_round_trip(), missed_deadline_floor_}));
}

Duration DelayEstimator::choose_delay(Duration coverage, Duration period) const {
  if (refusal_count_ == 0) {
    return coverage <= 0ns ? choose_fallback_delay(period) : get_delay();
  }
  // Fallback is certain. Raising the delay in steps would cost a refused request for each step.
  // A single refusal is no evidence: it is common when many robots return from an outage together.
  if (coverage <= get_delay() && refusal_count_ >= kRepeatedRefusalCount) {
    return std::min(max_delay_, std::max(kMaxUnmeasuredDelay, get_delay()));
  }
  // When the chunk is running out, the brain has probably become slow. It then gets all the time
  // that causes no fallback.
  const Duration longest_delay = coverage - scale_duration(period, kCoverageMargin);
  return longest_delay <= max_delay_ ? std::max(longest_delay, get_delay()) : get_delay();
}

Duration DelayEstimator::get_overdue_timeout() const {
  const Duration timeout =
      turnarounds_.is_full()
          ? std::max(scale_duration(get_turnaround(), 1 + kRelativeMargin), get_delay() * 3 / 4)
          : get_delay();
  // The slow answers of an earlier fault must not delay the detection of the next one.
  return std::min(timeout, get_recent_delay());
}

Duration DelayEstimator::get_recent_delay() const {
  const Duration needed_delay = std::max(turnarounds_.get_recent_maximum(),
                                         expected_hold_time_ + round_trips_.get_recent_maximum());
  return std::max(initial_delay_ * 3 / 2, 2 * needed_delay);
}

void DelayEstimator::handle_owner_change() {
  expected_hold_time_ = {};
  turnarounds_.discard_recent_samples();
  round_trips_.discard_recent_samples();
}

// A sample above the horizon measures an outage, or a pause of this process.
void DelayEstimator::add_sample(SampleWindow& window, Duration sample) const {
  if (sample <= 2 * max_delay_) {
    window.add_sample(sample);
  }
}

void DelayEstimator::add_turnaround(Duration turnaround) {
  add_sample(turnarounds_, turnaround);
  refusal_count_ = 0;
  missed_deadline_floor_ = scale_duration(missed_deadline_floor_, kFloorDecayFactor);
  if (++timely_chunk_count_ >= kRecoverySampleCount) {
    missed_deadline_floor_ =
        std::min(missed_deadline_floor_, scale_duration(get_turnaround(), kMaxFloorRatio));
  }
}

void DelayEstimator::handle_refusal() {
  refusal_count_ = std::min(refusal_count_ + 1, kRepeatedRefusalCount);
}

void DelayEstimator::handle_missed_deadline(Duration delay) {
  handle_refusal();
  timely_chunk_count_ = 0;
  missed_deadline_floor_ = std::max(
      missed_deadline_floor_, scale_duration(std::min(delay, get_delay()), kMissedDeadlineFactor));
}

}  // namespace fleetbrain

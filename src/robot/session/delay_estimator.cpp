#include "robot/session/delay_estimator.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// An owner that has not announced its hold time gets one period, or this fraction of the horizon if
// that is less. Half of that is the minimum delay: the period dominates the plan's age anyway.
constexpr double kInitialDelayFraction = 0.125;
// Bounds each part of the delay that no sample supports, because P4 does not scale with the period.
constexpr Duration kMaxMargin = 100ms;
// A quantile above this multiple of the recent samples describes a disturbance that has ended.
constexpr int kMaxQuantileRatio = 3;
// A margin above the observed samples may cost this fraction of a chunk's coverage, which is what
// absorbs packet loss.
constexpr double kMaxExtrapolationFraction = 0.07;
// The brain measures the uplink's jitter, and needs a margin only for the downlink's. This is the
// ratio of the high quantiles of one exponential delay and of the sum of two.
constexpr double kDownlinkJitterFraction = 2.0 / 3;

}  // namespace

DelayEstimator::DelayEstimator(Duration nominal_period, Duration horizon)
    : nominal_period_(nominal_period),
      horizon_(horizon),
      initial_delay_(
          std::min({nominal_period, scale_duration(horizon, kInitialDelayFraction), kMaxMargin})) {
  set_schedule(nominal_period, {}, {});
}

// A miss costs at most one period, so a margin above the recent samples is never longer than that.
Duration DelayEstimator::estimate_round_trip(std::size_t recent_count) const {
  const Duration recent = round_trips_.find_newest_maximum(recent_count);
  const Duration upper_bound =
      std::min(kMaxQuantileRatio * recent, recent + std::min(nominal_period_, kMaxMargin));
  if (!round_trips_.has_tail()) {
    return upper_bound;
  }
  const Duration observed = round_trips_.get_second_largest();
  return std::min({round_trips_.get_quantile(), upper_bound,
                   observed + scale_duration(horizon_ - observed, kMaxExtrapolationFraction)});
}

Duration DelayEstimator::choose_delay(Duration hold_time, Duration coverage,
                                      Duration min_hold_time) const {
  // Without coverage, all of the delay is fallback time, so only the newest sample is recent.
  const Duration round_trip =
      estimate_round_trip(is_covered_ && coverage > 0ns ? recent_count_ : 1);
  Duration delay = std::max(std::max(hold_time, min_hold_time) + round_trip + kSchedulingSlack,
                            initial_delay_ / 2);
  // delay > coverage makes fallback certain, so any delay that usually suffices is better.
  if (coverage >= hold_time + round_trips_.get_upper_quartile() + kSchedulingSlack) {
    delay = std::min(delay, coverage);
  }
  // A chunk covers horizon - delay, which must reach the start of the next chunk.
  return std::min(delay, horizon_ - std::min(nominal_period_, horizon_ / 2));
}

Duration DelayEstimator::choose_round_trip(Duration hold_time, Duration delay) const {
  const Duration minimum = round_trips_.get_minimum();
  const Duration budget = std::min(get_round_trip(), std::max(delay - hold_time, minimum));
  return std::min(budget,
                  std::max(minimum + scale_duration(budget - minimum, kDownlinkJitterFraction),
                           round_trips_.get_upper_quartile()));
}

Duration DelayEstimator::choose_overdue_timeout(Duration hold_time, Duration delay) const {
  const Duration round_trip = round_trips_.has_tail()
                                  ? std::min(round_trips_.get_upper_quartile(), get_round_trip())
                                  : get_round_trip();
  return std::min(delay, hold_time + round_trip + kSchedulingSlack);
}

void DelayEstimator::add_round_trip(Duration round_trip) {
  // round_trip > horizon_ measures an outage, or a pause of a process.
  if (round_trip <= horizon_ || round_trips_.is_empty()) {
    round_trips_.add_sample(std::min(round_trip, horizon_));
  }
}

void DelayEstimator::add_probe_round_trip(Duration round_trip, bool is_request_fragmented) {
  const Duration newest = round_trips_.find_newest_maximum(1);
  if (round_trips_.is_empty() || (!is_request_fragmented && newest > 2 * round_trip + kMaxMargin)) {
    add_round_trip(round_trip);
  }
}

void DelayEstimator::handle_owner_change() {
  hold_time_ = std::max(hold_time_, initial_delay_ - unscheduled_wait_);
}

void DelayEstimator::set_schedule(Duration period, Duration hold_time, Duration unscheduled_wait) {
  recent_count_ = static_cast<std::size_t>(horizon_ / period) + 1;
  hold_time_ = hold_time;
  unscheduled_wait_ = unscheduled_wait;
}

}  // namespace fleetbrain

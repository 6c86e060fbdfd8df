#include "robot/session/request_pacer.h"

namespace fleetbrain {
namespace {

// Of the nominal period. Bounds the rate of extra requests, as under continuous scene changes.
constexpr double kMinGapFraction = 0.15;
// Allows several retries within the 2 s of P4, at any rate.
constexpr Duration kMaxRetryGap = 250ms;

}  // namespace

RequestPacer::RequestPacer(Duration nominal_period, Duration initial_phase)
    : min_gap_(scale_duration(std::min(nominal_period, kMaxRetryGap), kMinGapFraction)),
      retry_gap_(min_gap_),
      period_(nominal_period),
      periodic_time_(initial_phase) {}

void RequestPacer::align_schedule(RobotTime time) {
  const Duration shortfall = previous_request_time_ + min_gap_ - time;
  periodic_time_ = shortfall < 0ns ? time : time + (shortfall / get_period() + 1) * get_period();
}

void RequestPacer::record_request(RobotTime now) {
  previous_request_time_ = now;
  extra_time_ = RobotTime::max();
  align_schedule(periodic_time_);
}

void RequestPacer::schedule_extra_request(RobotTime time) {
  extra_time_ = std::min(extra_time_, std::max(time, previous_request_time_ + min_gap_));
}

void RequestPacer::schedule_retry() {
  const bool is_new_retry = extra_time_ == RobotTime::max();
  schedule_extra_request(previous_request_time_ + retry_gap_);
  if (is_new_retry) {
    retry_gap_ = std::min(2 * retry_gap_, kMaxRetryGap);
  }
}

void RequestPacer::set_period(Duration period) {
  if (period != period_) {
    const RobotTime origin = periodic_time_ - get_period();
    period_ = period;
    align_schedule(origin);
  }
}

}  // namespace fleetbrain

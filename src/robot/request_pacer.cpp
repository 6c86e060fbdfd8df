#include "robot/request_pacer.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// Shares of the period. A grid point this soon after a request is skipped, so a new phase or an
// extra request stretches a gap to at most 1.3 periods.
constexpr double kMinPeriodicGap = 0.3;
// Bounds the rate of extra requests, for example under continuous scene changes.
constexpr double kMinExtraGap = 0.15;

}  // namespace

RobotTime RequestPacer::find_grid_point(RobotTime time) const {
  const Duration remainder = (time - grid_origin_) % period_;
  return time - remainder + (remainder < 0ns ? 0ns : period_);
}

RobotTime RequestPacer::get_next_request_time() const {
  const RobotTime time =
      has_extra_request_
          ? previous_request_time_ + scale_duration(period_, kMinExtraGap)
          : find_grid_point(previous_request_time_ + scale_duration(period_, kMinPeriodicGap));
  return std::max(time, resume_time_);
}

void RequestPacer::record_request(RobotTime now) {
  previous_request_time_ = now;
  has_extra_request_ = false;
}

void RequestPacer::set_period(Duration period) {
  if (period != period_) {
    grid_origin_ = find_grid_point(previous_request_time_) - period_;
    period_ = period;
  }
}

}  // namespace fleetbrain

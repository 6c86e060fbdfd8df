#include "robot/session/request_pacer.h"

#include <algorithm>
#include <utility>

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

RobotTime RequestPacer::find_next_periodic_time() const {
  return find_grid_point(std::max(previous_request_time_, replaced_grid_point_) +
                         scale_duration(period_, kMinPeriodicGap));
}

RobotTime RequestPacer::get_next_request_time() const {
  const RobotTime earliest_time =
      std::max(resume_time_, previous_request_time_ + scale_duration(period_, kMinExtraGap));
  if (has_extra_request_) {
    return earliest_time;
  }
  return std::max(earliest_time,
                  find_next_periodic_time() - (is_next_request_advanced_ ? period_ / 2 : 0ns));
}

void RequestPacer::record_request(RobotTime now) {
  if (std::exchange(is_next_request_advanced_, false) && !has_extra_request_) {
    replaced_grid_point_ = find_next_periodic_time();
  }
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

#pragma once

#include "fleetbrain/time.h"

namespace fleetbrain {

// Decides when the next chunk request is sent. Periodic requests lie on a grid that the owner
// chooses; an extra request does not move the grid.
class RequestPacer {
 public:
  // `initial_phase` is the offset of the grid from the clock's origin.
  RequestPacer(Duration period, Duration initial_phase)
      : period_(period), grid_origin_(initial_phase) {}

  // In the past if a request is due.
  [[nodiscard]] RobotTime get_next_request_time() const;
  [[nodiscard]] Duration get_period() const { return period_; }

  // Also called for a request that is skipped.
  void record_request(RobotTime now);
  // Asks for a request outside the grid, as soon as the rate limit and the owner allow.
  void schedule_extra_request() { has_extra_request_ = true; }
  // Sends the next periodic request up to half a period early. The request rate does not change.
  void advance_next_request() { is_next_request_advanced_ = true; }

  // Keeps the most recent grid point.
  void set_period(Duration period);
  void set_grid_origin(RobotTime origin) { grid_origin_ = origin; }
  // No request is sent before `time`. A time in the past ends the suspension.
  void suspend_until(RobotTime time) { resume_time_ = time; }

 private:
  // The first grid point after `time`.
  [[nodiscard]] RobotTime find_grid_point(RobotTime time) const;
  [[nodiscard]] RobotTime find_next_periodic_time() const;

  static constexpr RobotTime kDistantPast{-24h};

  Duration period_;
  RobotTime grid_origin_;
  RobotTime previous_request_time_ = kDistantPast;
  RobotTime replaced_grid_point_ = kDistantPast;  // Of the newest advanced request.
  RobotTime resume_time_ = kDistantPast;
  bool has_extra_request_ = false;
  bool is_next_request_advanced_ = false;
};

}  // namespace fleetbrain

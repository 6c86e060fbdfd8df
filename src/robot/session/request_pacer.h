#pragma once

#include <algorithm>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Decides when the next chunk request is sent. Periodic requests follow the owner's schedule; an
// extra request does not move it.
class RequestPacer {
 public:
  // `initial_phase` is the offset of the schedule from the clock's origin.
  RequestPacer(Duration nominal_period, Duration initial_phase);

  // In the past if a request is due.
  [[nodiscard]] RobotTime get_next_request_time() const {
    return std::max(resume_time_, std::min(periodic_time_, extra_time_));
  }
  [[nodiscard]] RobotTime get_periodic_time() const { return periodic_time_; }
  [[nodiscard]] Duration get_period() const { return std::max(period_, min_period_); }
  [[nodiscard]] bool is_link_limited() const { return min_period_ > period_; }
  // The shortest interval before an extra request.
  [[nodiscard]] Duration get_min_gap() const { return min_gap_; }

  // Also called for a request that is skipped.
  void record_request(RobotTime now);
  // Requests an extra request at `time`, or later if the minimum gap or a suspension requires it.
  void schedule_extra_request(RobotTime time);
  // As schedule_extra_request, with a gap that doubles with each retry since reset_backoff.
  void schedule_retry();
  void reset_backoff() { retry_gap_ = min_gap_; }

  // Keeps the most recent periodic time.
  void set_period(Duration period);
  // The link's limit. It applies from the next request.
  void set_min_period(Duration period) { min_period_ = period; }
  // The next periodic request is at `time`.
  void set_periodic_time(RobotTime time) { periodic_time_ = time; }
  // The next one is a period after the previous request.
  void restart_period() { periodic_time_ = previous_request_time_ + get_period(); }
  // The next one is at the first of time + k * period, k >= 0, that keeps the minimum gap.
  void align_schedule(RobotTime time);
  // Skips the next periodic request if it is due before `time`.
  void skip_until(RobotTime time) { periodic_time_ += periodic_time_ < time ? get_period() : 0ns; }
  // No request is sent before `time`. A time in the past ends the suspension.
  void suspend_until(RobotTime time) { resume_time_ = time; }

 private:
  static constexpr RobotTime kDistantPast{-24h};

  Duration min_gap_;
  Duration retry_gap_;
  Duration period_;
  Duration min_period_{};
  RobotTime periodic_time_;
  RobotTime extra_time_ = RobotTime::max();
  RobotTime previous_request_time_ = kDistantPast;
  RobotTime resume_time_ = kDistantPast;
};

}  // namespace fleetbrain

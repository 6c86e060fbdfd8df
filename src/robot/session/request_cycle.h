#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "fleetbrain/robot_types.h"
#include "robot/control/chunk_pool.h"
#include "robot/platform/robot_environment.h"

namespace fleetbrain {

struct PendingRequest {
  ChunkHeader header;  // Its start_time is the earliest one.
  Activity activity = Activity::kIdle;
  RobotTime overdue_time;  // RobotTime::max() once the robot no longer awaits the reply.
  CaptureTime capture;
};

// Decides when the next chunk request is sent, and records those that have no reply yet.
class RequestCycle {
 public:
  RequestCycle(Duration nominal_period, Duration horizon);

  // In the past if a request is due.
  [[nodiscard]] RobotTime get_next_request_time() const {
    return std::max({resume_time_, deferral_end_time_, earliest_time_,
                     std::min(extra_time_, get_periodic_time())});
  }
  [[nodiscard]] RobotTime get_periodic_time() const {
    return std::max(std::min(periodic_time_, invited_time_), previous_time_ + min_period_);
  }
  [[nodiscard]] Duration get_period() const { return std::max(period_, min_period_); }

  // A request is sent or skipped at `now`. `hold_time` is the one that the owner announces.
  void start_period(RobotTime now, Duration hold_time);
  // `next_time` is that of the request after `sequence`, if the owner has named one.
  void set_schedule(PlanSequence sequence, Duration period, std::optional<RobotTime> next_time);
  // Extra requests may exceed the limit of `min_period`.
  void set_link_limits(Duration min_period, RobotTime earliest_time) {
    min_period_ = min_period;
    earliest_time_ = earliest_time;
  }
  // Ignores an invitation that a request since `min_time` has already met, unless `request_counter`
  // shows that the owner had received that request.
  void accept_invitation(RobotTime time, RobotTime min_time,
                         std::optional<std::uint32_t> request_counter);
  // A request as soon as possible. Retries back off until reset_backoff.
  void schedule_extra_request();
  void schedule_retry();
  void reset_backoff() { retry_gap_ = min_gap_; }
  // No request is sent before `time`. A time in the past ends the suspension.
  void suspend_until(RobotTime time) { resume_time_ = time; }
  // The same, independently of suspend_until.
  void defer_requests(RobotTime time) { deferral_end_time_ = time; }

  [[nodiscard]] PlanSequence get_newest_sequence() const { return newest_sequence_; }
  // Those without a reply, in ascending order of sequence.
  [[nodiscard]] std::span<const PendingRequest> list_requests_after(PlanSequence sequence) const;
  // Returns the highest sequence that has now expired without a reply, or 0.
  PlanSequence add_request(const PendingRequest& request);
  // Removes and returns the request that a reply refers to, unless the reply is unexpected or
  // unauthorized.
  std::optional<PendingRequest> claim_request(PlanSequence sequence, const Lease& claimed_lease,
                                              Epoch adopted_epoch);
  // Returns the send time of a request whose overdue_time has passed. It can still be claimed.
  std::optional<RobotTime> poll_overdue_request(RobotTime now);
  // No request up to `sequence` will be reported as overdue.
  void cancel_timeouts(PlanSequence sequence);
  // The same for each request that was sent before `time`, and after `pending_sequence`.
  void cancel_lost_requests(RobotTime time, PlanSequence pending_sequence);
  // Returns false if that request has had its reply.
  bool restart_timeout(PlanSequence sequence, RobotTime overdue_time);
  [[nodiscard]] RobotTime get_next_overdue_time() const;
  void prefetch_buffers() const noexcept { prefetch_elements(requests_); }

 private:
  static constexpr RobotTime kDistantPast{-24h};

  Duration horizon_;
  Duration min_gap_;
  Duration retry_gap_;
  Duration period_;
  Duration min_period_{};
  RobotTime periodic_time_ = kDistantPast;
  RobotTime invited_time_ = RobotTime::max();
  RobotTime extra_time_ = RobotTime::max();
  RobotTime previous_time_ = kDistantPast;
  RobotTime earliest_time_ = kDistantPast;
  RobotTime resume_time_ = kDistantPast;
  RobotTime deferral_end_time_ = kDistantPast;
  PlanSequence newest_sequence_;
  std::vector<PendingRequest> requests_;  // In ascending order of sequence.
};

}  // namespace fleetbrain

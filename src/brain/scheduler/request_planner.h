#pragma once

#include "brain/scheduler/admission.h"
#include "brain/scheduler/request_queue.h"

namespace fleetbrain {

// Decides when each robot sends its next request, and in which order requests are served.
class RequestPlanner {
 public:
  struct Invitation {
    RobotKey robot_key;
    BrainTime origin_time;  // Of the request.
  };

  RequestPlanner(const Admission& admission, const WorkerPool& workers, const RequestQueue& queue)
      : admission_(admission), workers_(workers), queue_(queue) {}
  // Call it after Admission::update_plan.
  void update_plan(BrainTime now);

  // Call it for each request of a served robot. Returns the request's order_time in the queue.
  BrainTime record_request(const RequestContext& request, RobotService& robot);
  // Call it for each request of a batch, and then record_batch_start.
  void record_dispatch(BrainTime now, const RequestContext& request, std::size_t batch_size,
                       RobotService& robot) const;
  void record_batch_start(BrainTime now);
  // Whether the request has aged by more than its replacement would take to reach a worker.
  [[nodiscard]] bool is_stale(BrainTime now, const RequestContext& request) const {
    const Duration transfer_time = request.arrival_time - request.origin_time + request.min_margin;
    return now - request.arrival_time > 2 * (transfer_time + wait_time_);
  }
  // A request with a later order_time is not critical.
  [[nodiscard]] BrainTime get_critical_order_time(BrainTime now) const;
  // A batch after one that starts at `now` may be too late for the robot's coverage.
  [[nodiscard]] bool is_critical(BrainTime now, const RequestContext& request) const {
    return request.get_coverage_deadline() < now + batch_interval_ + late_batch_time_;
  }
  void fill_schedule(const RequestContext& request, const RobotService& robot,
                     proto::RequestSchedule& schedule) const;

  // Chooses the robots of the next batch, unless they are chosen. Valid until the next call.
  const std::vector<Invitation>& invite_robots(BrainTime now);
  // Call it while a worker is idle. A request that has aged in the queue gets a chunk that may
  // expire before the next one. If a round trip costs little, its robot is invited, and the worker
  // waits.
  void renew_aged_requests(BrainTime now);
  // A batch outlasts the period of working robots only if the demand needs its size.
  [[nodiscard]] std::size_t get_size_limit() const {
    return std::min(size_limit_, workers_.get_max_batch_size());
  }
  // The most requests that the next batch takes from the queue.
  [[nodiscard]] std::size_t choose_batch_size(BrainTime now) const;
  // Until this time, an idle worker waits for more requests.
  [[nodiscard]] BrainTime get_batch_start_time() const;
  [[nodiscard]] BrainTime get_next_deadline() const {
    return renewals_.empty() ? next_invitation_time_ : renewals_.front().origin_time;
  }

  // The brain's part of a periodic request's start delay, without jitter or a backlog.
  [[nodiscard]] Duration get_planned_hold_time() const { return planned_hold_time_; }
  // The same once `robot` is served too.
  [[nodiscard]] Duration get_planned_hold_time(const RobotService& robot) const {
    return robot.state == ServiceState::kServed ? planned_hold_time_ : newcomer_hold_time_;
  }
  // How long a worker waits for a late invited request; 0 unless a missed batch causes fallback.
  [[nodiscard]] Duration get_late_request_timeout() const { return late_request_timeout_; }
  // A high quantile of the time from a request's origin_time to its reply.
  [[nodiscard]] Duration predict_hold_time(const RobotService& robot) const;

 private:
  // A coverage that leaves less is short.
  [[nodiscard]] Duration get_reserved_time() const;
  [[nodiscard]] Duration get_nominal_period(const RobotService& robot) const;
  // The longest period at which each of the robot's chunks starts before the previous one expires.
  [[nodiscard]] Duration get_covering_period(const RobotService& robot) const;
  [[nodiscard]] Duration get_period(const RobotService& robot) const;
  [[nodiscard]] Duration get_guard_time(const RobotService& robot) const;
  [[nodiscard]] Duration get_lead_time(const RobotService& robot) const {
    return robot.demand.round_trip + get_guard_time(robot);
  }
  [[nodiscard]] bool awaits_replies(const RobotService& robot) const;
  [[nodiscard]] bool needs_invitation(const RobotService& robot) const;
  // `time` is the arrival of the request.
  [[nodiscard]] BrainTime get_order_time(BrainTime time, const RobotService& robot) const;
  // For the robots that send at `rate_hz`.
  void spread_phases(BrainTime now, double rate_hz);
  void collect_candidates(BrainTime now);

  const Admission& admission_;
  const WorkerPool& workers_;
  const RequestQueue& queue_;
  std::size_t batch_size_ = 1;            // At which the workers keep up with the demand.
  std::size_t extended_size_ = SIZE_MAX;  // The largest that takes little longer.
  std::size_t size_limit_ = SIZE_MAX;
  Duration batch_time_{};
  Duration likely_batch_time_{};
  Duration late_batch_time_{};
  Duration batch_interval_{};  // Between the starts of batches on any worker.
  Duration wait_time_{};       // Of a request that has just missed the start of a batch.
  Duration stagger_time_{};    // From the start of a batch to that of a smaller than planned one.
  Duration planned_hold_time_{};
  Duration newcomer_hold_time_{};
  Duration late_request_timeout_{};
  Duration spare_coverage_{};  // What two turnarounds leave of the horizon.

  std::vector<RobotService*> candidates_;
  std::vector<Invitation> invitations_;
  std::vector<Invitation> renewals_;  // For the next invite_robots.
  std::vector<RobotKey> awaited_robots_;
  BrainTime invited_batch_time_ = BrainTime::min();
  std::optional<BrainTime> renewal_deadline_;  // Until the next batch starts.
  BrainTime backlog_end_time_;  // By this time, every robot that is due has been invited.
  BrainTime staggered_start_time_ = BrainTime::min();
  BrainTime next_invitation_time_ = BrainTime::max();
  bool is_inviting_ = false;
};

}  // namespace fleetbrain

#pragma once

#include <array>

#include "brain/scheduler/admission.h"
#include "brain/scheduler/hold_estimator.h"
#include "brain/scheduler/phase_plan.h"
#include "brain/scheduler/slot_table.h"
#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

// Tells each robot when to send its next request, and how long the brain will hold it. The time is
// the robot's phase, moved to a slot if requests are aligned, and advanced if its coverage is
// short.
class RequestPlanner {
 public:
  RequestPlanner(BrainTime now, const ControlConfig& control);
  void update_config(const ControlConfig& control) { control_ = control; }
  void update_plan(BrainTime now, const Admission& admission, const WorkerPool& workers);

  // A probe has announced a request. Batches wait for it if that takes much less than a batch.
  void expect_request(BrainTime now, BrainTime arrival_time, const RobotService& robot);
  [[nodiscard]] BrainTime get_expected_request_time() const { return expected_request_time_; }
  // Call it for each request of a served robot.
  void record_request(const RequestContext& request, RobotService& robot);
  // The request was answered at `finish_time`, or would have been without its deadline.
  void record_finish(const RequestContext& request, BrainTime finish_time);
  void record_batch_start(BrainTime now);
  // `coverage` runs from the request's observation to the expiry of the robot's newest chunk.
  void fill_schedule(const RequestContext& request, Duration coverage, RobotService& robot,
                     proto::RequestSchedule& schedule);

  // False if requests are aligned, and this one is not for the robot's reserved slot.
  [[nodiscard]] bool is_scheduled(const RequestContext& request, const RobotService& robot) const {
    return !batch_plan_.is_aligned() || robot.timing.slot_time == request.release_time;
  }
  // The brain's part of a periodic request's start delay, without a backlog.
  [[nodiscard]] Duration get_planned_delay() const;
  // The earliest start of the batch of an announced request. A slot waits up to guard_time_ for it.
  [[nodiscard]] BrainTime find_announced_start_time(BrainTime arrival_time) const {
    return std::max(arrival_time, slots_.find_start_time(arrival_time - guard_time_));
  }
  [[nodiscard]] const BatchPlan& get_batch_plan() const { return batch_plan_; }
  [[nodiscard]] const SlotTable& get_slots() const { return slots_; }

 private:
  [[nodiscard]] bool can_follow_slots(const RobotService& robot) const {
    return robot.demand.states_activity && !rates_.is_link_limited(robot);
  }
  // Robots with equal periods share one cycle. A robot that changes its cycle keeps `request_time`
  // as one of its phase times.
  void assign_cycle(BrainTime request_time, RobotService& robot);
  void update_phases(BrainTime now, const std::vector<RobotService*>& robots);
  // From the request's observation to the next one.
  [[nodiscard]] Duration choose_request_gap(const RequestContext& request, Duration coverage,
                                            RobotService& robot);
  // From the start of a periodic chunk to the expiry of the one before it.
  [[nodiscard]] Duration compute_spare_time(Duration period, const RobotService& robot) const;
  [[nodiscard]] Duration choose_hold_time(Duration coverage, const RobotService& robot) const;

  ControlConfig control_;
  RequestRates rates_;
  std::array<PhasePlan, 2> cycles_;  // For the active period, and for a longer idle period.
  std::array<HoldEstimator, 2> hold_estimators_;  // By cycle.
  BatchPlan batch_plan_;
  SlotTable slots_;
  bool can_expect_request_ = false;
  RobotKey expected_robot_ = 0;
  BrainTime expected_request_time_ = BrainTime::min();
  Duration planned_hold_time_{};
  Duration batch_time_{};  // The hold time of a request that does not wait.
  bool has_active_robot_ = false;
  bool has_idle_cycle_ = false;
  Duration guard_time_{};
  Duration mean_jitter_{};  // Of the uplink delay above each robot's minimum.
};

}  // namespace fleetbrain

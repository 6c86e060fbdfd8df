#include "brain/scheduler/request_planner.h"

namespace fleetbrain {
namespace {

// Of the period. A phase time this soon after a request is skipped, as the released SDK does.
constexpr double kMinGapFraction = 0.3;
// The lateness of a robot's timer, which the measured jitter does not include.
constexpr Duration kTimerSlack = 3ms;
// The guard time in mean jitters: the 99th percentile of an exponential distribution.
constexpr double kGuardJitterCount = 4.6;
constexpr int kJitterSampleCount = 64;

}  // namespace

RequestPlanner::RequestPlanner(BrainTime now, const ControlConfig& control)
    : control_(control),
      rates_(get_nominal_rates(control)),
      cycles_{PhasePlan(now, rates_.get_period(/*is_active=*/true)),
              PhasePlan(now, rates_.get_period(/*is_active=*/false))} {}

void RequestPlanner::assign_cycle(BrainTime request_time, RobotService& robot) {
  const std::size_t cycle_index =
      robot.demand.is_active || rates_.idle_hz == rates_.active_hz ? 0 : 1;
  if (std::exchange(robot.timing.cycle_index, cycle_index) != cycle_index) {
    robot.timing.phase = cycles_[cycle_index].get_phase(request_time);
  }
}

void RequestPlanner::update_phases(BrainTime now, const std::vector<RobotService*>& robots) {
  std::array<std::vector<RobotService*>, 2> members;
  for (std::size_t index = 0; index < cycles_.size(); ++index) {
    cycles_[index].set_period(now, rates_.get_period(/*is_active=*/index == 0));
  }
  for (RobotService* robot : robots) {
    assign_cycle(robot->last_request_time + robot->timing.request_gap, *robot);
    if (!rates_.is_link_limited(*robot)) {
      members[robot->timing.cycle_index.value_or(0)].push_back(robot);
    }
  }
  has_idle_cycle_ = !members[1].empty();
  std::ranges::for_each(members, spread_phases);
}

void RequestPlanner::update_plan(BrainTime now, const Admission& admission,
                                 const WorkerPool& workers) {
  const std::vector<RobotService*>& robots = admission.get_served_robots();
  rates_ = admission.get_rates();
  update_phases(now, robots);
  guard_time_ = kTimerSlack + scale_duration(mean_jitter_, kGuardJitterCount);
  has_active_robot_ = false;
  Duration round_trip{};
  std::size_t aligned_count = 0;
  for (const RobotService* robot : robots) {
    aligned_count += can_follow_slots(*robot) ? 1 : 0;
    has_active_robot_ |= robot->demand.is_active;
    round_trip += robot->demand.round_trip / std::ssize(robots);
  }
  const Duration read_delay = workers.get_driver_limits().read_delay;
  batch_plan_ =
      plan_batches(workers.get_cost_model(),
                   {.worker_count = std::max<std::size_t>(workers.count_usable_workers(now), 1),
                    .max_batch_size = workers.get_max_batch_size(),
                    .demand_hz = compute_demand_hz(robots, rates_),
                    .scene_change_hz = admission.get_scene_change_hz(),
                    .horizon = control_.horizon,
                    .period = rates_.get_period(has_active_robot_),
                    .round_trip = round_trip,
                    .guard_time = guard_time_ + read_delay,
                    .can_align = 2 * aligned_count > robots.size(),
                    .was_aligned = batch_plan_.is_aligned()});
  // The robot's margin for its round trip already includes the jitter in the guard time.
  planned_hold_time_ = batch_plan_.hold_time + read_delay -
                       (batch_plan_.is_aligned() ? guard_time_ - kTimerSlack : 0ns);
  batch_time_ = workers.get_cost_model().predict_slot_time(batch_plan_.batch_size) + read_delay;
  slots_.update_plan(now, batch_plan_, control_.horizon);
  std::ranges::for_each(hold_estimators_, &HoldEstimator::finish_interval);
}

void RequestPlanner::expect_request(BrainTime now, BrainTime arrival_time,
                                    const RobotService& robot) {
  const BrainTime end_time = arrival_time + kTimerSlack;
  const bool is_cheap =
      end_time - now < batch_plan_.wait_time / 2 &&
      (!batch_plan_.is_aligned() || slots_.find_start_time(now) >= arrival_time - guard_time_);
  // At most one futile wait for each batch, so that probes cannot stop the workers.
  if (is_cheap && robot.state == ServiceState::kServed &&
      std::exchange(can_expect_request_, false)) {
    expected_robot_ = robot.key;
    expected_request_time_ = end_time;
  }
}

void RequestPlanner::record_batch_start(BrainTime now) {
  slots_.record_batch_start(now + guard_time_);
  can_expect_request_ = true;
}

void RequestPlanner::record_request(const RequestContext& request, RobotService& robot) {
  if (robot.key == expected_robot_ && request.arrival_time <= expected_request_time_) {
    expected_request_time_ = BrainTime::min();
    can_expect_request_ = true;
  }
  mean_jitter_ +=
      (request.arrival_time - request.observation_time - mean_jitter_) / kJitterSampleCount;
  assign_cycle(request.observation_time, robot);
  if (robot.timing.hold_time > 0ns && is_scheduled(request, robot)) {
    robot.timing.delay_overhead =
        request.start_time - request.robot_observation_time - robot.timing.hold_time;
  }
}

void RequestPlanner::record_finish(const RequestContext& request, BrainTime finish_time) {
  // The wait for the next slot is announced separately, as unscheduled_wait_ns.
  const Duration hold_time =
      finish_time - std::max(request.arrival_time, request.release_time - kTimerSlack);
  hold_estimators_[request.cycle_index].record_excess(hold_time - planned_hold_time_);
}

// The timers of both the request and the chunk's start can be late.
Duration RequestPlanner::get_planned_delay() const { return planned_hold_time_ + 2 * kTimerSlack; }

Duration RequestPlanner::compute_spare_time(Duration period, const RobotService& robot) const {
  return std::min(robot.chunk_horizon, control_.horizon) - period - get_planned_delay() -
         robot.demand.round_trip;
}

Duration RequestPlanner::choose_request_gap(const RequestContext& request, Duration coverage,
                                            RobotService& robot) {
  const Duration period = from_seconds(1 / rates_.get_demand_hz(robot));
  // The link spreads its own requests, and may not be able to follow a slot.
  if (rates_.is_link_limited(robot)) {
    return period;
  }
  // The next chunk must start before `coverage` ends. Half of the spare time is reserved for a
  // retry and a failover, and the other half lets the robot reach a later phase.
  const Duration covered_gap =
      coverage - planned_hold_time_ - kTimerSlack - robot.demand.round_trip;
  const Duration nominal_period = from_seconds(1 / control_.rate_hz);
  const bool is_refused = coverage == request.coverage;
  const bool is_fallback_certain = covered_gap < nominal_period;
  const Duration reserve =
      is_refused ? covered_gap / 2 : std::max(compute_spare_time(period, robot) / 2, 0ns);
  const Duration phase_limit = scale_duration(period, 1 + kMinGapFraction);
  const Duration max_gap =
      is_fallback_certain
          ? scale_duration(rates_.get_period(/*is_active=*/true), 1 + kMinGapFraction)
          : std::min(phase_limit, std::max(nominal_period, covered_gap - reserve));
  const Duration min_gap = scale_duration(std::min(period, max_gap), kMinGapFraction);
  const PhasePlan& cycle = cycles_[robot.timing.cycle_index.value_or(0)];
  const Duration phase_gap =
      period / 2 +
      cycle.compute_time_to_phase(request.observation_time + period / 2, robot.timing.phase);
  const Duration gap = std::max(phase_gap, scale_duration(period, 1 - kMinGapFraction));

  const BrainTime origin = request.observation_time + guard_time_;
  std::optional<BrainTime>& slot_time = robot.timing.slot_time;
  if (slot_time > request.release_time) {
    // The refusal of an extra request leaves the reservation of the periodic one.
    if (is_refused) {
      return *slot_time - origin;
    }
    slots_.cancel_reservation(*slot_time);
  }
  // The reserve must not exclude the first slot after one period, or the mean rate would rise.
  const Duration max_slot_gap =
      is_refused ? max_gap
                 : std::max(max_gap, std::min(covered_gap,
                                              period + batch_plan_.slot_interval - guard_time_));
  // An active robot can displace an idle one from a full slot. Any other takes a later slot, since
  // a displaced robot's retry would displace the next one.
  const bool can_displace = robot.demand.is_active && has_idle_cycle_;
  slot_time = slots_.reserve_slot(
      origin + min_gap, origin + std::min(gap, max_slot_gap), origin + max_slot_gap,
      origin + (can_displace ? max_gap : std::max(max_gap, control_.horizon)));
  return slot_time ? *slot_time - origin : std::min(gap, max_gap);
}

Duration RequestPlanner::choose_hold_time(Duration coverage, const RobotService& robot) const {
  const std::size_t cycle_index = robot.timing.cycle_index.value_or(0);
  // Active requests can displace an idle one into the next batch.
  const Duration excess =
      std::max(hold_estimators_[cycle_index].get_excess(),
               cycle_index > 0 && has_active_robot_ ? batch_plan_.wait_time : 0ns);
  // A hold time that the coverage cannot absorb would only preserve the backlog.
  const Duration spare_time = compute_spare_time(rates_.get_period(robot.demand.is_active), robot);
  const Duration hold_time = planned_hold_time_ + std::clamp(spare_time / 2, 0ns, excess);
  // A longer hold time than covered_time makes fallback certain, so any that can suffice is better.
  const Duration covered_time =
      coverage - robot.timing.request_gap - robot.demand.round_trip - 2 * kTimerSlack;
  return covered_time >= batch_time_ ? std::min(hold_time, covered_time) : hold_time;
}

void RequestPlanner::fill_schedule(const RequestContext& request, Duration coverage,
                                   RobotService& robot, proto::RequestSchedule& schedule) {
  const bool is_served = robot.state == ServiceState::kServed;
  Duration period = rates_.get_period(robot.demand.is_active);
  robot.timing.request_gap = is_served ? choose_request_gap(request, coverage, robot) : period;
  robot.timing.hold_time = choose_hold_time(coverage, robot);
  // A refusal suggests that the robot's own margin does not include the guard time.
  if (batch_plan_.is_aligned() && coverage == request.coverage) {
    robot.timing.hold_time += guard_time_ - kTimerSlack;
  }
  if (can_follow_slots(robot)) {
    schedule.set_unscheduled_wait_ns(batch_plan_.slot_interval.count());
    period =
        batch_plan_.round_to_slots(period);  // So that a request after a lost reply is aligned.
  } else {
    robot.timing.hold_time += batch_plan_.slot_interval;
  }
  schedule.set_period_ns(period.count());
  schedule.set_active_period_ns(rates_.get_period(/*is_active=*/true).count());
  schedule.set_expected_hold_time_ns(robot.timing.hold_time.count());
  if (is_served) {
    schedule.set_next_request_ns(robot.timing.request_gap.count());
    schedule.set_phase_ns((robot.timing.request_gap % period).count());
  }
}

}  // namespace fleetbrain

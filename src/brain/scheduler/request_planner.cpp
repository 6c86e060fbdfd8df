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
  std::ranges::for_each(members, spread_phases);
}

void RequestPlanner::update_plan(BrainTime now, const Admission& admission,
                                 const WorkerPool& workers) {
  const std::vector<RobotService*>& robots = admission.get_served_robots();
  rates_ = admission.get_rates();
  update_phases(now, robots);
  guard_time_ = kTimerSlack + scale_duration(mean_jitter_, kGuardJitterCount);
  bool has_active_robot = false;
  Duration round_trip{};
  for (const RobotService* robot : robots) {
    has_active_robot |= robot->demand.is_active;
    round_trip += robot->demand.round_trip / std::ssize(robots);
  }
  const Duration read_delay = workers.get_driver_limits().read_delay;
  batch_plan_ =
      plan_batches(workers.get_cost_model(),
                   {.worker_count = std::max<std::size_t>(workers.count_usable_workers(now), 1),
                    .max_batch_size = workers.get_max_batch_size(),
                    .demand_hz = compute_demand_hz(robots, rates_),
                    .period = rates_.get_period(has_active_robot),
                    .round_trip = round_trip,
                    .guard_time = guard_time_ + read_delay,
                    .was_aligned = batch_plan_.is_aligned()});
  planned_hold_time_ = batch_plan_.hold_time + read_delay;
  slots_.update_plan(now, batch_plan_, control_.horizon);
  std::ranges::for_each(hold_estimators_, &HoldEstimator::finish_interval);
}

void RequestPlanner::record_request(const RequestContext& request, RobotService& robot) {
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
      finish_time - std::max(request.arrival_time, request.release_time - guard_time_);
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
  const Duration gap =
      std::min(max_gap, std::max(phase_gap, scale_duration(period, 1 - kMinGapFraction)));

  const BrainTime origin = request.observation_time + guard_time_;
  std::optional<BrainTime>& slot_time = robot.timing.slot_time;
  if (slot_time > request.release_time) {
    // The refusal of an extra request leaves the reservation of the periodic one.
    if (is_refused) {
      return *slot_time - origin;
    }
    slots_.cancel_reservation(*slot_time);
  }
  slot_time = slots_.reserve_slot(origin + min_gap, origin + gap,
                                  origin + (is_fallback_certain ? phase_limit : max_gap));
  return slot_time ? *slot_time - origin : gap;
}

void RequestPlanner::fill_schedule(const RequestContext& request, Duration coverage,
                                   RobotService& robot, proto::RequestSchedule& schedule) {
  const Duration period = rates_.get_period(robot.demand.is_active);
  // A hold time that the coverage cannot absorb would only preserve the backlog.
  const Duration max_excess = std::max(compute_spare_time(period, robot), 0ns);
  Duration hold_time =
      planned_hold_time_ +
      std::min(hold_estimators_[robot.timing.cycle_index.value_or(0)].get_excess(), max_excess / 2);
  schedule.set_period_ns(period.count());
  schedule.set_active_period_ns(rates_.get_period(/*is_active=*/true).count());
  if (robot.demand.states_activity && !rates_.is_link_limited(robot)) {
    schedule.set_unscheduled_wait_ns(batch_plan_.slot_interval.count());
  } else {
    hold_time += batch_plan_.slot_interval;
  }
  robot.timing.hold_time = hold_time;
  schedule.set_expected_hold_time_ns(hold_time.count());
  if (robot.state == ServiceState::kServed) {
    robot.timing.request_gap = choose_request_gap(request, coverage, robot);
    schedule.set_next_request_ns(robot.timing.request_gap.count());
    schedule.set_phase_ns((robot.timing.request_gap % period).count());
  }
}

}  // namespace fleetbrain

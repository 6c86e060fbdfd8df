#include "brain/scheduler/chunk_scheduler.h"

namespace fleetbrain {
namespace {

constexpr Duration kMaxPlanInterval = 100ms;
// A plan takes about 0.5 us for each robot, and must not take the CPU time of their chunks.
constexpr Duration kPlanIntervalPerRobot = 25us;
constexpr Duration kMaxLargePlanInterval = 500ms;

}  // namespace

ChunkScheduler::ChunkScheduler(BrainTime now, const ClusterConfig& config, BrainId brain_id,
                               const ClusterSecrets& cluster_secrets, ShardLink& channels,
                               RobotTable& robots, FaultIsolation& isolation,
                               BrainEnvironment& environment)
    : state_{.brain_id = brain_id,
             .channels = channels,
             .robots = robots,
             .isolation = isolation,
             .admission = Admission(config.control),
             .workers = WorkerPool(config.find_brain(brain_id)->worker_count)},
      replies_(state_),
      decoding_(state_, replies_, environment),
      intake_(cluster_secrets, state_, replies_, decoding_),
      dispatcher_(now, state_, replies_, environment),
      next_plan_time_(now) {
  update_config(config);
}

void ChunkScheduler::update_config(const ClusterConfig& config) {
  state_.policy = config.policy;
  state_.shared_joints = std::make_shared<std::vector<JointSpecification>>(config.policy.joints);
  state_.admission.update_config(config.control);
  state_.isolation.update_config(config.control);
  state_.workers.update_config(config);
  state_.caches.update_config(config);
  replies_.update_config(config);
  intake_.update_config(config);
}

void ChunkScheduler::replace_model(const std::string& version) {
  set_model_version(version);
  state_.canary.start_version(state_.workers.get_cost_model(),
                              from_seconds(1 / state_.admission.get_control().rate_hz));
  state_.workers.reset_workers();
  state_.outputs.clear_evidence();
  state_.example_time = {};
  dispatcher_.drop_calibration_inputs();
}

std::optional<ModelFault> ChunkScheduler::take_model_fault(BrainTime now) {
  std::optional<ModelFault> fault = state_.canary.take_fault();
  if (!fault && has_hung_batch(now)) {
    fault = state_.workers.is_policy_too_slow()
                ? ModelFault{"is too slow for the horizon"}
                : ModelFault{"hung in a batch", state_.workers.list_overdue_requests(),
                             /*is_stall=*/true};
  }
  return fault;
}

bool ChunkScheduler::has_hung_batch(BrainTime now) const {
  return state_.workers.count_usable_workers(now) <
         state_.workers.count_workers(WorkerState::kReady);
}

ModelUsage ChunkScheduler::get_model_usage(BrainTime now) const {
  const std::vector<RobotService*>& robots = state_.admission.get_robots();
  return {.robot_count = robots.size(),
          .has_task = std::ranges::any_of(
              robots,
              [](const RobotService* robot) { return robot->demand.shed_rank == ShedRank::kTask; }),
          .has_running_batch = state_.workers.has_running_batch(),
          .has_hung_batch = has_hung_batch(now),
          .stalls_too_often = state_.canary.stalls_too_often(),
          .has_served = state_.counters.chunk_count > 0,
          .is_loaded = state_.workers.count_workers(WorkerState::kStarting) == 0};
}

void ChunkScheduler::exclude_pause(Duration duration) {
  state_.workers.exclude_pause(duration);
  state_.admission.exclude_pause(duration);
  decoding_.exclude_pause(duration);
}

void ChunkScheduler::handle_worker_ready(BrainTime now, std::size_t worker_index,
                                         Duration warm_up_time) {
  state_.workers.mark_ready(now, worker_index, warm_up_time);
  state_.caches.drop_caches(worker_index);
  state_.isolation.extend_quarantines(now, state_.workers);
}

void ChunkScheduler::handle_worker_failure(BrainTime now, std::size_t worker_index) {
  state_.workers.set_state(worker_index, WorkerState::kDown);
  state_.isolation.handle_worker_failure(now, worker_index);
}

void ChunkScheduler::handle_timeout(BrainTime now) {
  state_.detect_overdue_batches(now);
  if (now >= next_plan_time_) {
    update_plan(now);
  }
  dispatcher_.start_batches(now);
  decoding_.handle_queue_change(now);
  replies_.send_invitations(now);
}

BrainTime ChunkScheduler::get_next_deadline() const {
  return std::min({next_plan_time_, state_.dispatch_time, state_.planner.get_next_deadline()});
}

void ChunkScheduler::update_plan(BrainTime now) {
  state_.update_plan(now);
  rate_meter_.record_sample(now, state_.admission.get_robots());
  next_plan_time_ =
      now +
      std::max(std::min(from_seconds(1 / state_.admission.get_rates().active_hz), kMaxPlanInterval),
               std::min<Duration>(kPlanIntervalPerRobot * std::ssize(state_.admission.get_robots()),
                                  kMaxLargePlanInterval));
  state_.isolation.extend_quarantines(now, state_.workers);
  state_.robots.reclaim_picture_memory();
  decoding_.refuse_expired_requests(now);
  dispatcher_.refuse_expired_requests(now);
  dispatcher_.calibrate_if_idle(now);
}

BrainStatus ChunkScheduler::get_status(BrainTime now) const {
  const Admission& admission = state_.admission;
  const std::size_t robot_count = admission.get_robots().size();
  // A rate that the policy's speed denies even to a single robot is no demand for more capacity.
  const double nominal_hz = admission.get_control().rate_hz;
  const double max_hz = std::min(
      nominal_hz,
      kTargetUtilization / to_seconds(state_.workers.get_cost_model().predict_mean_time(1) + 1ns));
  BrainStatus status{
      .can_serve = state_.can_serve(now),
      .is_draining = state_.is_draining,
      .worker_count = state_.workers.get_worker_count(),
      .usable_worker_count = state_.workers.count_usable_workers(now),
      .starting_worker_count = state_.workers.count_workers(WorkerState::kStarting),
      .robot_count = robot_count,
      .quarantined_robot_count = state_.isolation.count_quarantines(now),
      .task_robot_count = admission.count_task_robots(),
      .call_time = state_.workers.get_comparable_call_time(now),
      .capacity_hz = state_.workers.compute_nominal_capacity_hz(now),
      .capacity_error = state_.workers.get_cost_model().compute_relative_error(
          state_.workers.get_max_batch_size()),
      .proven_capacity_hz = state_.workers.compute_proven_capacity_hz(now),
      .demand_hz = compute_demand_hz(admission.get_robots(),
                                     {max_hz, std::min(max_hz, admission.get_min_rates().idle_hz)}),
      .degradation = admission.get_degradation(),
      .rate_hz = admission.get_rates().active_hz,
      .idle_rate_hz = admission.get_rates().idle_hz,
      .min_rate_hz = admission.get_task_min_rate_hz(),
      .min_idle_rate_hz = admission.get_min_rates().idle_hz,
      .measured_rate_hz = rate_meter_.compute_rate_hz(/*is_working=*/true),
      .measured_idle_rate_hz = rate_meter_.compute_rate_hz(/*is_working=*/false),
      .max_rate_hz = max_hz < nominal_hz ? max_hz : 0,
      .keeps_caches = state_.caches.is_enabled(),
      .required_horizon = state_.compute_required_horizon(),
      .policy_fault_description = state_.describe_policy_fault(),
      .hold_time_p99 = robot_count > 0 ? replies_.compute_hold_time_p99() : Duration{},
      .decoding_time = decoding_.get_meter().get_mean_time(),
      .decoding_capacity_hz = decoding_.get_meter().compute_capacity_hz(),
      .counters = state_.counters,
      .timings = state_.timings.get_timings(now)};
  for (const RobotService* robot : admission.get_robots()) {
    if (robot->state == ServiceState::kShed) {
      ++status.shed_robot_count;
    } else {
      ++(robot->demand.is_working() ? status.active_robot_count : status.idle_robot_count);
    }
    status.held_robot_count += robot->demand.is_held ? 1 : 0;
  }
  status.is_batch_size_growing =
      status.demand_hz > status.proven_capacity_hz &&
      status.active_robot_count > state_.workers.get_worker_count() *
                                      state_.workers.get_cost_model().get_largest_measured_size();
  status.load = status.capacity_hz > 0 ? status.demand_hz / status.capacity_hz : 0;
  return status;
}

}  // namespace fleetbrain

#include "brain/scheduler/request_intake.h"

#include "brain/scheduler/request_decoder.h"
#include "protocol/conversion.h"
#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

// The retry_after of errors that only an operator can correct.
constexpr Duration kErrorRetryTime = 1s;
constexpr std::uint32_t kMaxExtraReplyCount = 2;

// Updates the mapping of the robot's clock, and converts the request's times with it.
RequestContext make_request_context(BrainTime arrival_time, const Endpoint& source,
                                    RobotEntry& robot, const proto::ChunkRequest& request) {
  RequestContext context = decode_context(request);
  const RobotTime observation_time = context.observation_time;
  const Duration horizon = context.horizon;
  const BrainTime first_packet_time =
      arrival_time - std::clamp(Duration{request.reassembly_time_ns()}, 0ns, horizon);
  robot.clock.record_sample(get_boot_count(context.sequence), observation_time, first_packet_time);
  // The bounds matter only if the mapping is of another boot, or the robot's clock has jumped.
  const BrainTime origin_time = std::clamp<BrainTime>(robot.clock.to_brain_time(observation_time),
                                                      first_packet_time - 1min, first_packet_time);
  // The robot has measured its round trip with the previous mapping until a newer reply arrives.
  const Duration round_trip =
      (request.round_trip_ns() > 0 ? Duration{request.round_trip_ns()} : context.min_delay / 4) +
      robot.clock.get_step_since(arrival_time - horizon);
  const Duration extra_margin = 1us * request.extra_margin_us();
  // Both directions share the access point, so an unusual uplink delay predicts a downlink delay.
  const Duration queueing_delay = std::max(first_packet_time - origin_time - round_trip / 2, 0ns);
  context.robot_key = robot.service.key;
  context.source = source;
  context.isolation_bits = request.trial_count();
  context.min_margin = round_trip + queueing_delay;
  context.margin = context.min_margin + extra_margin;
  context.origin_time = origin_time;
  context.first_packet_time = first_packet_time;
  context.arrival_time = arrival_time;
  context.extra_reply_count = std::min(request.extra_reply_count(), kMaxExtraReplyCount);
  return context;
}

RobotDemand decode_demand(const RequestContext& request_context,
                          const proto::ChunkRequest& request) {
  RobotDemand demand{.is_active = request.activity() != proto::ACTIVITY_IDLE,
                     .round_trip = std::min(request_context.min_margin, request_context.max_delay),
                     .margin = std::min(request_context.margin, request_context.max_delay)};
  if (request.has_task()) {
    demand.shed_rank = ShedRank::kTask;
  } else if (request.activity() == proto::ACTIVITY_ACTIVE) {
    demand.shed_rank = ShedRank::kActive;
  }
  if (request.min_period_ns() > 0) {
    demand.max_rate_hz =
        1 / to_seconds(std::min(Duration{request.min_period_ns()}, request_context.horizon));
  }
  return demand;
}

}  // namespace

void RequestIntake::update_config(const ClusterConfig& config) {
  joint_fingerprint_ = compute_joint_fingerprint(config.policy.joints, config.pool_name);
}

bool RequestIntake::verify_grant(RobotEntry& robot, const proto::ChunkRequest& request) const {
  const proto::Grant& grant = request.grant();
  const Epoch epoch{grant.epoch()};
  const BootCount boot_count = get_boot_count(PlanSequence{request.sequence()});
  if (grant.brain_id() != state_.brain_id.value || grant.boot_count() != boot_count.value ||
      epoch == Epoch{} || epoch < robot.verified_epoch) {
    return false;
  }
  const bool is_known =
      epoch == robot.verified_epoch && boot_count == get_boot_count(robot.last_sequence);
  if (!is_known && !grant_authority_.verify_grant(robot.service.site_id,
                                                  get_robot_id(robot.service.key), grant)) {
    return false;
  }
  robot.verified_epoch = epoch;
  return true;
}

std::optional<RequestContext> RequestIntake::authorize_request(BrainTime now,
                                                               BrainTime arrival_time,
                                                               const Endpoint& source,
                                                               RobotEntry& robot,
                                                               const proto::ChunkRequest& request) {
  // A duplicate, a replay, or a request that a newer one has overtaken.
  if (PlanSequence{request.sequence()} <= robot.last_sequence || !has_valid_times(request)) {
    return std::nullopt;
  }
  ++state_.counters.request_count;
  state_.detect_overdue_batches(now);
  const RequestContext request_context = make_request_context(arrival_time, source, robot, request);
  if (!verify_grant(robot, request)) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_INVALID_GRANT, {},
                           kErrorRetryTime);
    return std::nullopt;
  }
  // A restarted program can send other tensors.
  if (get_boot_count(request_context.sequence) != get_boot_count(robot.last_sequence)) {
    robot.service.layout.task_hash.reset();
    if (robot.input_check == InputCheck::kPassed) {
      robot.input_check = InputCheck::kUnchecked;
    }
  }
  robot.last_sequence = request_context.sequence;
  state_.timings.record_request(robot.service.site_id, request);
  return request_context;
}

// Without an answer the robot would send more requests, and its demand would go uncounted.
void RequestIntake::refuse_dropped_request(BrainTime now, BrainTime arrival_time,
                                           const Endpoint& source, RobotEntry& robot,
                                           const proto::ChunkRequest& request) {
  const std::optional<RequestContext> request_context =
      authorize_request(now, arrival_time, source, robot, request);
  if (!request_context || replies_.refuse_if_quarantined(now, *request_context)) {
    return;
  }
  // The first fragment can end before the task, so only a whole request lowers the demand.
  RobotDemand demand = robot.service.demand;
  if (request.has_task()) {
    demand.is_active = true;
    demand.is_held = false;
    demand.shed_rank = ShedRank::kTask;
  }
  state_.admission.record_request(now, demand, robot.service);
  replies_.send_go_local(
      now, *request_context, proto::GoLocal::REASON_SHED, "the brain is at its packet limit",
      robot.service.state == ServiceState::kShed
          ? state_.admission.schedule_retry(now, state_.workers.get_driver_limits(), robot.service)
          : 0ns);
}

void RequestIntake::handle_request(BrainTime now, ReceivedMessage& received, RobotEntry& robot) {
  const proto::ChunkRequest& request = received.message.chunk_request();
  const std::optional<RequestContext> authorized =
      authorize_request(now, received.arrival_time, received.source, robot, request);
  if (!authorized) {
    return;
  }
  const RequestContext& request_context = *authorized;
  const bool is_new_lease =
      std::exchange(robot.complete_request_epoch, request_context.epoch) != request_context.epoch;
  if (!request.has_max_delay_ns()) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_INVALID_REQUEST,
                           "the robot has an SDK before release 0.3.0; upgrade it",
                           kErrorRetryTime);
    return;
  }
  if (request.joint_fingerprint() != joint_fingerprint_) {
    replies_.send_go_local(
        now, request_context, proto::GoLocal::REASON_JOINT_MISMATCH,
        "the robot's pool, or its joint names, order, types or limits, differ from the brain's",
        kErrorRetryTime);
    return;
  }
  robot.has_unknown_result =
      (is_new_lease || robot.has_unknown_result) && request_context.follows_unserved_request();
  state_.isolation.adopt_state(now, request_context, is_new_lease, request.is_failover());
  if (is_new_lease && request.has_overdue_result()) {
    state_.isolation.require_trial(now, request_context);
  }
  if (!replies_.refuse_if_quarantined(now, request_context)) {
    admit_request(now, request_context, robot, received);
  }
}

void RequestIntake::admit_request(BrainTime now, const RequestContext& request_context,
                                  RobotEntry& robot, ReceivedMessage& received) {
  const proto::ChunkRequest& request = received.message.chunk_request();
  QueuedRequest& queued = received.request.mapped();
  const std::vector<JointSpecification>& joints = state_.policy.joints;
  if (const Result<>& result = received.decoding_result; !result) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_INVALID_REQUEST,
                           result.error().message, kErrorRetryTime);
    return;
  }
  queued.context = request_context;
  if (std::exchange(robot.scene_version, request.scene_version()) != request.scene_version() &&
      robot.service.state == ServiceState::kServed) {
    state_.admission.record_scene_change();
  }

  const bool has_worker = state_.workers.count_usable_workers(now) > 0;
  RobotDemand demand = decode_demand(request_context, request);
  demand.layout_hash =
      request.omits_observation() ? robot.service.demand.layout_hash : queued.layout_hash;
  demand.is_refused = is_input_refused(robot);
  demand.is_held = state_.policy.idle_mode == IdleMode::kHold &&
                   demand.shed_rank == ShedRank::kIdle &&
                   robot.plan.is_at_rest(joints, queued.context, queued.committed_motion) &&
                   !(has_worker && request_input_check(now, request, robot));
  state_.admission.record_request(now, demand, robot.service);
  // Without a usable worker, a held chunk requires a handover, and the ledger assigns no task.
  if (!demand.is_held && !has_worker) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_POLICY_FAILURE,
                           state_.describe_policy_fault());
  } else if (robot.service.state == ServiceState::kShed) {
    replies_.send_go_local(
        now, request_context, proto::GoLocal::REASON_SHED, state_.describe_policy_fault(),
        state_.admission.schedule_retry(now, state_.workers.get_driver_limits(), robot.service));
  } else if (demand.is_held) {
    hold_position(now, queued, robot);
  } else if (request.omits_observation()) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_DEADLINE,
                           "the policy needs the observation");
  } else {
    if (state_.caches.is_enabled()) {
      state_.caches.assign_worker(now, queued.context);
    }
    decoding_.submit_request(now, received.request, robot,
                             request.has_frame() ? &request.frame() : nullptr);
  }
}

bool RequestIntake::is_input_refused(const RobotEntry& robot) const {
  return robot.input_check == InputCheck::kRefused ||
         state_.isolation.awaits_clearance(robot.service.key);
}

// True if the policy must run although the arm could be held. A missing or misshapen tensor is then
// refused before the arm gets a task. A check starts only if it delays no queued request,
// and a stall ends it. After a refusal or a quarantine, only a chunk of the policy ends it.
bool RequestIntake::request_input_check(BrainTime now, const proto::ChunkRequest& request,
                                        RobotEntry& robot) const {
  if (is_input_refused(robot)) {
    return true;
  }
  if (robot.input_check != InputCheck::kPassed) {
    const WorkerBatch* batch = state_.workers.find_batch(robot.service.key);
    const bool is_stalled =
        state_.workers.is_stalled(now) || (batch != nullptr && batch->is_overdue());
    const bool is_pending =
        !is_stalled && !request.omits_observation() && robot.service.state != ServiceState::kShed &&
        (robot.input_check == InputCheck::kPending || state_.queue.get_entries().empty());
    robot.input_check = is_pending ? InputCheck::kPending : InputCheck::kUnchecked;
  }
  return robot.input_check == InputCheck::kPending;
}

void RequestIntake::hold_position(BrainTime now, QueuedRequest& request, RobotEntry& robot) {
  state_.planner.record_request(request.context, robot.service);
  decoding_.cancel_requests(robot.service.key);
  if (state_.queue.contains_robot(robot.service.key)) {
    state_.queue.take_request(robot.service.key).input = {};
  }
  if (!robot.plan.adopt_plan(state_.policy.joints, request.context, request.committed_motion)) {
    replies_.send_go_local(now, request.context, proto::GoLocal::REASON_DEADLINE);
    return;
  }
  robot.plan.plan_hold(request.context, held_chunk_);
  const std::optional<ChunkStamp> stamp =
      robot.plan.stamp_chunk(now, state_.policy.joints, request.context, held_chunk_);
  replies_.record_stamp(now, request.context, stamp);
  replies_.send_chunk(now, request.context, held_chunk_, stamp);
}

}  // namespace fleetbrain

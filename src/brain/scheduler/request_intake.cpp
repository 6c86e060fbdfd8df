#include "brain/scheduler/request_intake.h"

#include "brain/scheduler/request_decoder.h"
#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

// The retry_after of errors that only an operator can correct.
constexpr Duration kErrorRetryTime = 1s;
constexpr std::uint32_t kMaxExtraReplyCount = 2;

// Updates the estimate of the robot's clock, and converts the request's times with it.
RequestContext make_request_context(BrainTime arrival_time, const Endpoint& source,
                                    RobotEntry& robot, const proto::ChunkRequest& request) {
  const PlanSequence sequence{request.sequence()};
  if (get_boot_count(sequence) != get_boot_count(robot.last_sequence)) {
    robot.clock = {};
  }
  const Duration observation_time{request.observation_time_ns()};
  const Duration delay{request.delay_ns()};
  robot.clock.record_sample(arrival_time.time_since_epoch() - observation_time);
  const BrainTime local_time{observation_time + robot.clock.get_offset()};
  // The offset includes the uplink delay, so subtracting a round trip leaves the downlink delay.
  const Duration round_trip =
      request.round_trip_ns() > 0 ? Duration{request.round_trip_ns()} : delay / 4;
  return {.robot_key = robot.service.key,
          .source = source,
          .sequence = sequence,
          .epoch = Epoch{request.grant().epoch()},
          .scene_version = request.scene_version(),
          .task_hash = request.has_task() ? std::hash<std::string>{}(request.task().task_id()) : 0,
          .received_sequence = PlanSequence{request.sequence() - request.chunk_gap()},
          .robot_observation_time = RobotTime{observation_time},
          .start_time = RobotTime{observation_time + delay},
          .horizon = Duration{request.horizon_ns()},
          .coverage = Duration{request.coverage_ns()},
          .round_trip = round_trip,
          .first_packet_time = arrival_time - std::clamp(Duration{request.reassembly_time_ns()},
                                                         0ns, Duration{request.horizon_ns()}),
          .arrival_time = arrival_time,
          .observation_time = local_time,
          .deadline = local_time + delay - round_trip,
          .extra_reply_count = std::min(request.extra_reply_count(), kMaxExtraReplyCount)};
}

RobotDemand decode_demand(const RequestContext& request_context,
                          const proto::ChunkRequest& request) {
  RobotDemand demand{
      .states_activity = request.activity() != proto::ACTIVITY_UNSPECIFIED,
      .is_active = request.activity() != proto::ACTIVITY_IDLE,
      .round_trip = std::min(request_context.round_trip, Duration{request.delay_ns()})};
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
  joint_count_ = config.policy.joints.size();
  joint_fingerprint_ = compute_joint_fingerprint(config.policy.joints);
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
  if (!is_known &&
      !grant_authority_.verify_grant(robot.identity.site_id, robot.identity.robot_id, grant)) {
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
  robot.last_sequence = request_context.sequence;
  return request_context;
}

// Without an answer the robot would send more requests, and its demand would go uncounted.
void RequestIntake::refuse_dropped_request(BrainTime now, BrainTime arrival_time,
                                           const Endpoint& source, RobotEntry& robot,
                                           const proto::ChunkRequest& request) {
  // The first fragment arrives earlier than a whole request does, so it is no sample of the offset.
  const ClockOffsetEstimator clock = robot.clock;
  const BootCount boot_count = get_boot_count(robot.last_sequence);
  const std::optional<RequestContext> request_context =
      authorize_request(now, arrival_time, source, robot, request);
  robot.clock = get_boot_count(robot.last_sequence) == boot_count ? clock : ClockOffsetEstimator{};
  if (!request_context || replies_.refuse_if_quarantined(now, *request_context)) {
    return;
  }
  RobotDemand demand = robot.service.demand;
  if (request.has_task()) {
    demand.is_active = true;
    demand.shed_rank = ShedRank::kTask;
  } else if (demand.shed_rank == ShedRank::kTask) {
    demand.shed_rank = ShedRank::kIdle;
  }

  state_.admission.record_request(now, demand, robot.service);
  replies_.send_go_local(
      now, *request_context, proto::GoLocal::REASON_SHED, "the brain is at its packet limit",
      robot.service.state == ServiceState::kShed ? Admission::kShedRetryTime : 0ns);
}

void RequestIntake::handle_request(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                                   RobotEntry& robot, proto::ChunkRequest& request) {
  const std::optional<RequestContext> authorized =
      authorize_request(now, arrival_time, source, robot, request);
  if (!authorized) {
    return;
  }
  const RequestContext& request_context = *authorized;
  const bool is_new_lease =
      std::exchange(robot.complete_request_epoch, request_context.epoch) != request_context.epoch;
  if (request.joint_fingerprint() != joint_fingerprint_) {
    replies_.send_go_local(
        now, request_context, proto::GoLocal::REASON_JOINT_MISMATCH,
        "the robot's joint names, order, types or limits differ from policy.joints",
        kErrorRetryTime);
    return;
  }
  if (is_new_lease) {
    state_.isolation.handle_new_lease(now, request_context.robot_key, request);
  }
  if (!replies_.refuse_if_quarantined(now, request_context)) {
    admit_request(now, request_context, robot, request);
  }
}

void RequestIntake::admit_request(BrainTime now, const RequestContext& request_context,
                                  RobotEntry& robot, proto::ChunkRequest& request) {
  PolicyInput input = state_.input_pool.take_input();
  if (const Result<> result = decode_request(request, joint_count_, input); !result) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_INVALID_REQUEST,
                           result.error().message, kErrorRetryTime);
    return;
  }
  input.site_id = robot.identity.site_id;
  input.robot_id = robot.identity.robot_id;
  if (std::exchange(robot.scene_version, request.scene_version()) != request.scene_version() &&
      robot.service.state == ServiceState::kServed) {
    state_.admission.record_scene_change();
  }

  state_.admission.record_request(now, decode_demand(request_context, request), robot.service);
  if (state_.workers.count_usable_workers(now) == 0) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_POLICY_FAILURE);
  } else if (robot.service.state == ServiceState::kShed) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_SHED, {},
                           Admission::kShedRetryTime);
  } else if (!prefers_waiting_request(now, request_context, request)) {
    RequestContext queued = request_context;
    queued.release_time = state_.planner.get_slots().find_start_time(queued.arrival_time);
    state_.planner.record_request(queued, robot.service);
    queued.cycle_index = robot.service.timing.cycle_index.value_or(0);
    const RequestContext* waiting = state_.queue.find_request(queued.robot_key);
    queued.replaced_count = waiting != nullptr ? waiting->replaced_count + 1 : 0;
    state_.queue.insert_request(choose_priority(now, queued, robot, request), queued,
                                std::move(input));
  }
}

// A newer request has a later start time. Replacing the waiting one would then lengthen the
// fallback of a robot whose chunk does not last until that time.
bool RequestIntake::prefers_waiting_request(BrainTime now, const RequestContext& request_context,
                                            const proto::ChunkRequest& request) const {
  if (request.coverage_ns() >= request.delay_ns()) {
    return false;
  }
  const RequestContext* waiting = state_.queue.find_request(request_context.robot_key);
  return waiting != nullptr && waiting->epoch == request_context.epoch &&
         waiting->source == request_context.source &&
         waiting->scene_version == request_context.scene_version &&
         waiting->start_time < request_context.start_time &&
         waiting->deadline >= state_.predict_finish_time(
                                  now,
                                  state_.planner.get_slots().find_start_time(waiting->arrival_time),
                                  /*deviation_count=*/0.5);
}

RequestPriority RequestIntake::choose_priority(BrainTime now, const RequestContext& request_context,
                                               const RobotEntry& robot,
                                               const proto::ChunkRequest& request) const {
  const Duration coverage = request_context.coverage;
  const Duration delay{request.delay_ns()};
  const bool is_starved = request_context.replaced_count > 1;
  // A refusal also establishes a robot, so that it cannot starve as kNewRobot.
  const bool is_established =
      coverage > 0s || is_starved || request.is_failover() || request.has_task() ||
      (robot.last_reply_time && now - *robot.last_reply_time < 2 * request_context.horizon);
  if (!is_established) {
    return RequestPriority::kNewRobot;
  }
  // A request outside its reserved slot must not displace one that is also expiring.
  const bool can_expire = state_.planner.get_batch_plan().is_aligned()
                              ? state_.planner.is_scheduled(request_context, robot.service)
                              : coverage > 0s;
  if (can_expire && coverage < scale_duration(delay, 1 + kRetryDelayFraction)) {
    return RequestPriority::kExpiring;
  }
  const bool has_new_scene = robot.sent_chunk.sequence != PlanSequence{} &&
                             robot.sent_chunk.scene_version != request_context.scene_version;
  if (is_starved || has_new_scene) {
    return RequestPriority::kUrgent;
  }
  if (request_context.cycle_index > 0) {
    return RequestPriority::kIdle;
  }
  return coverage < scale_duration(delay, 1 + 2 * kRetryDelayFraction) ? RequestPriority::kUrgent
                                                                       : RequestPriority::kNormal;
}

}  // namespace fleetbrain

#include "brain/scheduler/request_intake.h"

#include "brain/scheduler/request_decoder.h"
#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

// The retry_after of errors that only an operator can correct.
constexpr Duration kErrorRetryTime = 1s;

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
          .round_trip = round_trip,
          .arrival_time = arrival_time,
          .observation_time = local_time,
          .deadline = local_time + delay - round_trip};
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

void RequestIntake::handle_request(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                                   RobotEntry& robot, proto::ChunkRequest& request) {
  // A duplicate, a replay, or a request that a newer one has overtaken.
  if (PlanSequence{request.sequence()} <= robot.last_sequence || !has_valid_times(request)) {
    return;
  }
  ++state_.counters.request_count;
  state_.detect_overdue_batches(now);
  const RequestContext request_context = make_request_context(arrival_time, source, robot, request);
  const bool is_new_lease = request_context.epoch != robot.verified_epoch;
  if (!verify_grant(robot, request)) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_INVALID_GRANT, {},
                           kErrorRetryTime);
    return;
  }
  robot.last_sequence = request_context.sequence;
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
  state_.admission.record_request(now, request_context.observation_time, request.has_task(),
                                  robot.service);
  if (state_.workers.count_usable_workers(now) == 0) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_POLICY_FAILURE);
  } else if (robot.service.state == ServiceState::kShed) {
    replies_.send_go_local(now, request_context, proto::GoLocal::REASON_SHED, {},
                           Admission::kShedRetryTime);
  } else if (!prefers_waiting_request(now, request_context, request)) {
    state_.queue.insert_request(choose_priority(now, robot, request), request_context,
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
         waiting->deadline >= state_.workers.predict_next_finish_time(now);
}

RequestPriority RequestIntake::choose_priority(BrainTime now, const RobotEntry& robot,
                                               const proto::ChunkRequest& request) const {
  const Duration coverage{request.coverage_ns()};
  const Duration period = state_.admission.get_phase_plan().get_period();
  // A refusal or a wait also gives standing, so that a new robot cannot starve. A request with a
  // long delay is replaced by the next one, and never refused.
  const bool is_established =
      coverage > 0s || request.is_failover() || now - robot.service.state_time > period * 3 / 2 ||
      (robot.last_reply_time && now - *robot.last_reply_time < 2 * Duration{request.horizon_ns()});
  if (!is_established) {
    return RequestPriority::kNewRobot;
  }
  // A robot that received its previous chunk has a horizon less one period of coverage.
  const bool has_missed_chunk = coverage < Duration{request.horizon_ns()} - period * 3 / 2;
  return has_missed_chunk ? RequestPriority::kExpiring : RequestPriority::kNormal;
}

}  // namespace fleetbrain

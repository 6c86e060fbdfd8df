#include "brain/scheduler/request_decoder.h"

#include <algorithm>
#include <cmath>

#include "protocol/attachments.h"
#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr Duration kMaxInterval = 1min;
constexpr Duration kMaxClockValue = std::chrono::years{70};
constexpr int kMaxTensorCount = 64;
constexpr std::uint32_t kMaxExtraReplyCount = 2;

bool is_within(std::int64_t nanoseconds, Duration limit) {
  return nanoseconds >= -limit.count() && nanoseconds <= limit.count();
}

Result<> decode_joint_values(const google::protobuf::RepeatedField<float>& values, const char* name,
                             std::size_t joint_count, std::vector<float>& output) {
  output.assign(values.begin(), values.end());
  if (output.size() != joint_count || !has_finite_values(output)) {
    return Error{std::string(name) + " must hold " + std::to_string(joint_count) +
                 " finite values"};
  }
  return {};
}

Result<> decode_committed_motion(const proto::ChunkRequest& request, std::size_t joint_count,
                                 MotionPlan& output) {
  const proto::Trajectory& motion = request.committed_motion();
  const std::span<const float> positions = to_span(motion.positions());
  const std::span<const float> velocities = to_span(motion.velocities());
  const std::span<const std::uint32_t> times_us = to_span(motion.times_us());
  const std::size_t knot_count = positions.size() / joint_count;
  const bool has_valid_steps =
      times_us.empty() ? motion.step_ns() > 0 && is_within(motion.step_ns(), kMaxInterval)
                       : times_us.size() == knot_count && std::ranges::is_sorted(times_us);
  output.clear_knots(joint_count);
  if (request.has_committed_motion() &&
      (knot_count == 0 || positions.size() % joint_count != 0 || !has_valid_steps ||
       velocities.size() != positions.size() || !has_finite_values(positions) ||
       !has_finite_values(velocities))) {
    return Error{"committed_motion must hold waypoints of " + std::to_string(joint_count) +
                 " finite positions and velocities, at ascending times"};
  }
  const RobotTime observation_time{Duration{request.observation_time_ns()}};
  for (std::size_t knot = 0; knot < knot_count; ++knot) {
    const Duration offset = times_us.empty()
                                ? Duration{motion.step_ns() * static_cast<std::int64_t>(knot)}
                                : 1us * times_us[knot];
    output.append_knot(observation_time + offset,
                       positions.subspan(knot * joint_count, joint_count),
                       velocities.subspan(knot * joint_count, joint_count));
  }
  return {};
}

StateSource decode_state_source(const proto::ChunkRequest& request) {
  if (!request.has_max_delay_ns()) {
    return StateSource::kUnsupported;
  }
  const bool is_omitted = request.has_policy_state() && request.policy_state().data().empty();
  return is_omitted ? StateSource::kOwner : StateSource::kRequest;
}

PickState decode_pick_state(const proto::TaskContext& task) {
  if (task.pick_state() == 0 ||
      task.pick_state() > static_cast<std::uint32_t>(PickState::kInterrupted)) {
    return task.has_permit() ? PickState::kPermitted : PickState::kAssigned;
  }
  return static_cast<PickState>(task.pick_state());
}

Result<> validate_limits(const proto::MotionLimits& limits, std::size_t joint_count) {
  if (!(limits.time_scale() >= kMinTimeScale && limits.time_scale() <= limits.max_time_scale() &&
        limits.max_time_scale() <= 1)) {
    return Error{"time_scale=" + std::to_string(limits.time_scale()) +
                 ", expected 0.005 to max_time_scale, and at most 1"};
  }
  const auto range_count = static_cast<std::size_t>(limits.min_positions_size());
  if (limits.min_positions_size() != limits.max_positions_size() ||
      (range_count != 0 && range_count != joint_count)) {
    return Error{"motion_limits must hold 0 or " + std::to_string(joint_count) + " ranges"};
  }
  return {};
}

RobotLimits decode_limits(const proto::MotionLimits& limits) {
  std::vector<PositionRange> ranges(
      std::min(limits.min_positions_size(), limits.max_positions_size()));
  for (int joint = 0; joint < std::ssize(ranges); ++joint) {
    ranges[joint] = {limits.min_positions(joint), limits.max_positions(joint)};
  }
  return {
      limits.time_scale(), limits.max_time_scale(),
      ranges.empty() ? nullptr : std::make_shared<std::vector<PositionRange>>(std::move(ranges))};
}

}  // namespace

bool is_valid_clock_value(std::int64_t nanoseconds) {
  return is_within(nanoseconds, kMaxClockValue);
}

bool has_valid_times(const proto::ChunkRequest& request) {
  return is_valid_clock_value(request.observation_time_ns()) && request.delay_ns() > 0 &&
         std::max(request.delay_ns(), request.max_delay_ns()) < request.horizon_ns() &&
         is_within(request.horizon_ns(), kMaxInterval) &&
         is_within(request.coverage_ns(), kMaxInterval) &&
         is_within(request.round_trip_ns(), kMaxInterval);
}

RequestContext decode_context(const proto::ChunkRequest& request) {
  return {.sequence = PlanSequence{request.sequence()},
          .epoch = Epoch{request.grant().epoch()},
          .scene_version = request.scene_version(),
          .task_hash = request.has_task() ? std::hash<std::string>{}(request.task().task_id()) : 0,
          .state_source = decode_state_source(request),
          .state_fingerprint = request.policy_state().model_fingerprint(),
          .plan_sequence = PlanSequence{request.sequence() - request.chunk_gap()},
          .dropped_sequence = PlanSequence{request.dropped_chunk_gap() > 0
                                               ? request.sequence() - request.dropped_chunk_gap()
                                               : 0},
          .motion_lag_us = static_cast<std::uint32_t>(request.motion_lag_us()),
          .trial_process_id = request.has_trial_process_id()
                                  ? std::optional(request.trial_process_id())
                                  : std::nullopt,
          .has_unknown_result = request.has_unknown_result(),
          .failure_count = request.failure_count(),
          .observation_time = RobotTime{Duration{request.observation_time_ns()}},
          .min_delay = Duration{request.delay_ns()},
          .max_delay = Duration{std::max(request.delay_ns(), request.max_delay_ns())},
          .horizon = Duration{request.horizon_ns()},
          .coverage = Duration{request.coverage_ns()},
          .extra_reply_count = std::min(request.extra_reply_count(), kMaxExtraReplyCount),
          .is_recorded = request.is_recorded(),
          .limits =
              request.has_motion_limits() ? decode_limits(request.motion_limits()) : RobotLimits{}};
}

Result<> decode_request(proto::ChunkRequest& request, std::size_t joint_count,
                        QueuedRequest& output) {
  if (request.has_motion_limits()) {
    RETURN_IF_ERROR(validate_limits(request.motion_limits(), joint_count));
  }
  PolicyInput& input = output.input;
  input.horizon = Duration{request.horizon_ns()};
  input.sequence = PlanSequence{request.sequence()};
  input.observation_time = RobotTime{Duration{request.observation_time_ns()}};
  input.scene_version = request.scene_version();
  RETURN_IF_ERROR(validate_attachments({}, request.policy_state().data()));
  input.state = request.policy_state().data();
  RETURN_IF_ERROR(decode_joint_values(request.joint_positions(), "joint_positions", joint_count,
                                      input.joint_positions));
  RETURN_IF_ERROR(decode_joint_values(request.joint_velocities(), "joint_velocities", joint_count,
                                      input.joint_velocities));
  RETURN_IF_ERROR(decode_committed_motion(request, joint_count, output.committed_motion));
  if (request.tensors_size() > kMaxTensorCount) {
    return Error{"request has " + std::to_string(request.tensors_size()) +
                 " tensors; the limit is " + std::to_string(kMaxTensorCount)};
  }
  input.tensors.resize(request.tensors_size());
  for (int index = 0; index < request.tensors_size(); ++index) {
    RETURN_IF_ERROR(decode_tensor(*request.mutable_tensors(index), input.tensors[index]));
  }
  if (!request.has_task()) {
    input.task.reset();
    return {};
  }
  PolicyTask& task = input.task ? *input.task : input.task.emplace();
  task.id = request.task().task_id();
  task.payload = request.task().payload();
  task.has_permit = request.task().has_permit();
  task.attempt = request.task().attempt();
  task.pick_state = decode_pick_state(request.task());
  return {};
}

}  // namespace fleetbrain

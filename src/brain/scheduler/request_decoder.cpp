#include "brain/scheduler/request_decoder.h"

#include <boost/container_hash/hash.hpp>
#include <tuple>

#include <algorithm>
#include <cmath>

#include "protocol/attachments.h"
#include "protocol/conversion.h"
#include "protocol/quarantine.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr Duration kMaxInterval = 1min;
constexpr Duration kMaxClockValue = std::chrono::years{70};
constexpr int kMaxTensorCount = 64;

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

PickState decode_pick_state(const proto::TaskContext& task) {
  if (task.pick_state() == 0 ||
      task.pick_state() > static_cast<std::uint32_t>(PickState::kInterrupted)) {
    return task.has_permit() ? PickState::kPermitted : PickState::kAssigned;
  }
  return static_cast<PickState>(task.pick_state());
}

StateSource decode_state_source(const proto::ChunkRequest& request) {
  if (!request.has_policy_state()) {
    return StateSource::kUnstated;
  }
  return request.policy_state().is_omitted() ? StateSource::kOwner : StateSource::kRequest;
}

}  // namespace

RequestContext decode_context(const proto::ChunkRequest& request) {
  const Duration min_delay{request.delay_ns()};
  return {.sequence = PlanSequence{request.sequence()},
          .epoch = Epoch{request.grant().epoch()},
          .scene_version = request.scene_version(),
          .task_hash = request.has_task() ? compute_task_hash(request.task().task_id()) : 0,
          .plan_sequence = PlanSequence{request.sequence() - request.chunk_gap()},
          .dropped_sequence = PlanSequence{request.has_dropped_chunk()
                                               ? request.sequence() - request.dropped_chunk_gap()
                                               : 0},
          .motion_lag_us = static_cast<std::uint32_t>(request.motion_lag_us()),
          .observation_time = RobotTime{Duration{request.observation_time_ns()}},
          .min_delay = min_delay,
          .max_delay = std::max(min_delay, Duration{request.max_delay_ns()}),
          .horizon = Duration{request.horizon_ns()},
          .coverage = Duration{request.coverage_ns()},
          .state_source = decode_state_source(request),
          .attempt = request.task().attempt(),
          .model_version_hash = request.model_version_hash(),
          .state_version_hash = request.policy_state().model_version_hash(),
          .is_recorded = request.is_recorded()};
}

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

Result<> decode_request(proto::ChunkRequest& request, std::size_t joint_count,
                        QueuedRequest& output) {
  PolicyInput& input = output.input;
  input.horizon = Duration{request.horizon_ns()};
  input.sequence = PlanSequence{request.sequence()};
  input.observation_time = RobotTime{Duration{request.observation_time_ns()}};
  input.scene_version = request.scene_version();
  input.is_calibration = false;
  input.cache.reset();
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
  input.decoded_tensors.reset();
  output.decoded_bytes = 0;
  output.layout_hash = 0;
  for (int index = 0; index < request.tensors_size(); ++index) {
    Tensor& tensor = input.tensors[index];
    RETURN_IF_ERROR(decode_tensor(*request.mutable_tensors(index), tensor));
    // A policy gets tensors by name, so the hash must not depend on their order.
    const ElementType element_type =
        tensor.element_type == ElementType::kVideo ? ElementType::kJpeg : tensor.element_type;
    output.layout_hash += boost::hash_value(std::tie(tensor.name, element_type, tensor.shape));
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

#include "brain/scheduler/request_decoder.h"

#include <algorithm>
#include <cmath>

#include "protocol/conversion.h"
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
  if (output.size() != joint_count ||
      !std::ranges::all_of(output, [](float value) { return std::isfinite(value); })) {
    return Error{std::string(name) + " must hold " + std::to_string(joint_count) +
                 " finite values"};
  }
  return {};
}

}  // namespace

bool has_valid_times(const proto::ChunkRequest& request) {
  return is_within(request.observation_time_ns(), kMaxClockValue) && request.delay_ns() > 0 &&
         request.delay_ns() < request.horizon_ns() &&
         is_within(request.horizon_ns(), kMaxInterval) &&
         is_within(request.coverage_ns(), kMaxInterval) &&
         is_within(request.round_trip_ns(), kMaxInterval);
}

Result<> decode_request(proto::ChunkRequest& request, std::size_t joint_count, PolicyInput& input) {
  input.delay = Duration{request.delay_ns()};
  input.horizon = Duration{request.horizon_ns()};
  RETURN_IF_ERROR(decode_joint_values(request.joint_positions(), "joint_positions", joint_count,
                                      input.joint_positions));
  RETURN_IF_ERROR(decode_joint_values(request.joint_velocities(), "joint_velocities", joint_count,
                                      input.joint_velocities));
  RETURN_IF_ERROR(
      decode_trajectory(request.committed_motion(), joint_count, input.committed_motion));
  if (input.committed_motion.velocities.empty()) {
    return Error{"committed_motion has no velocities"};
  }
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
  return {};
}

}  // namespace fleetbrain

#pragma once

#include <cstdint>
#include <span>

#include "fleetbrain/motion.h"
#include "fleetbrain/result.h"
#include "fleetbrain/tensor.h"
#include "proto/robot_control.pb.h"

// Conversions between the public types and their wire form. They reuse the output's memory.
namespace fleetbrain {

inline constexpr std::size_t kMaxWaypointCount = 256;
inline constexpr Duration kMaxWaypointStep = 1min;

template <typename Value>
std::span<const Value> to_span(const google::protobuf::RepeatedField<Value>& values) {
  return {values.data(), static_cast<std::size_t>(values.size())};
}

bool has_finite_values(std::span<const float> values);
void encode_trajectory(const Trajectory& trajectory, proto::Trajectory& output);
// Fails unless there are 1 to kMaxWaypointCount whole waypoints of `joint_count` finite values, and
// a positive step.
Result<> decode_trajectory(const proto::Trajectory& message, std::size_t joint_count,
                           Trajectory& output);

// Fails if the size of the data does not match the element type and the shape.
Result<> validate_tensor(const Tensor& tensor);
void encode_tensor(const Tensor& tensor, proto::Tensor& output);
// Moves the data out of `message`, and validates the result.
Result<> decode_tensor(proto::Tensor& message, Tensor& output);

// Hash of the joints' names, order, types and limits, and of the pool. A brain therefore refuses a
// robot of another pool whatever its grant says, even if their joints are equal.
std::uint64_t compute_joint_fingerprint(std::span<const JointSpecification> joints,
                                        std::string_view pool = {});
// One line for each joint, with all that the fingerprint covers.
std::vector<std::string> describe_joints(std::span<const JointSpecification> joints);

}  // namespace fleetbrain

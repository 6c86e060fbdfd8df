#pragma once

#include <span>
#include <vector>

#include "fleetbrain/motion.h"
#include "proto/robot_control.pb.h"

// A robot whose limits are tighter than its pool's learns those from REASON_JOINT_MISMATCH.
namespace fleetbrain {

using JointMessages = google::protobuf::RepeatedPtrField<proto::JointLimits>;

void encode_joints(std::span<const JointSpecification> joints, JointMessages& messages);
JointSpecification decode_joint(const proto::JointLimits& message);

// Returns `robot_joints`, in which the pool's joint replaces each joint that is within its limits.
std::vector<JointSpecification> widen_joints(std::span<const JointSpecification> robot_joints,
                                             const JointMessages& pool_joints);

// Requires that each of `robot_joints` is within the limits of the same one of `pool_joints`.
proto::MotionLimits compute_motion_limits(std::span<const JointSpecification> robot_joints,
                                          std::span<const JointSpecification> pool_joints);

}  // namespace fleetbrain

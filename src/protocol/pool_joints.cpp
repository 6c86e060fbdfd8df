#include "protocol/pool_joints.h"

#include "motion/joint_limits.h"

namespace fleetbrain {
namespace {

// In single precision, like the joint fingerprint.
bool is_at_most(double value, double limit) {
  return static_cast<float>(value) <= static_cast<float>(limit);
}

}  // namespace

void encode_joints(std::span<const JointSpecification> joints, JointMessages& messages) {
  for (const JointSpecification& joint : joints) {
    proto::JointLimits& limits = *messages.Add();
    limits.set_name(joint.name);
    limits.set_type(static_cast<std::uint32_t>(joint.type));
    limits.set_min_position(joint.min_position);
    limits.set_max_position(joint.max_position);
    limits.set_max_velocity(joint.max_velocity);
    limits.set_max_acceleration(joint.max_acceleration);
  }
}

JointSpecification decode_joint(const proto::JointLimits& message) {
  return {message.name(),         static_cast<JointType>(message.type()),
          message.min_position(), message.max_position(),
          message.max_velocity(), message.max_acceleration()};
}

std::vector<JointSpecification> widen_joints(std::span<const JointSpecification> robot_joints,
                                             const JointMessages& pool_joints) {
  std::vector<JointSpecification> joints(robot_joints.begin(), robot_joints.end());
  for (int index = 0; index < pool_joints.size() && index < std::ssize(joints); ++index) {
    const JointSpecification pool = decode_joint(pool_joints[index]);
    const PositionRange pool_range = get_position_range(pool);
    JointSpecification& joint = joints[index];
    const PositionRange range = get_position_range(joint);
    if (joint.name == pool.name && joint.type == pool.type &&
        is_at_most(pool_range.min_position, range.min_position) &&
        is_at_most(range.max_position, pool_range.max_position) &&
        is_at_most(joint.max_velocity, pool.max_velocity) &&
        is_at_most(joint.max_acceleration, pool.max_acceleration)) {
      joint = pool;
    }
  }
  return joints;
}

proto::MotionLimits compute_motion_limits(std::span<const JointSpecification> robot_joints,
                                          std::span<const JointSpecification> pool_joints) {
  const bool has_pool_ranges =
      std::ranges::equal(robot_joints, pool_joints, {}, get_position_range, get_position_range);
  proto::MotionLimits limits;
  double scale = 1;
  for (std::size_t index = 0; index < robot_joints.size(); ++index) {
    const JointSpecification& joint = robot_joints[index];
    scale = std::min({scale, joint.max_velocity / pool_joints[index].max_velocity,
                      std::sqrt(joint.max_acceleration / pool_joints[index].max_acceleration)});
    if (!has_pool_ranges) {
      limits.add_min_positions(static_cast<float>(get_position_range(joint).min_position));
      limits.add_max_positions(static_cast<float>(get_position_range(joint).max_position));
    }
  }
  limits.set_max_time_scale(static_cast<float>(scale));
  return limits;
}

}  // namespace fleetbrain

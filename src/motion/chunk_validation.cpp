#include "motion/chunk_validation.h"

#include "motion/joint_limits.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// The limiter absorbs a plan that is somewhat too fast. Degrees per second are 57 times too fast.
constexpr double kMaxVelocityRatio = 10;

void unwrap_waypoints(const JointSpecification& joint, std::size_t joint_index,
                      double previous_position, Trajectory& trajectory) {
  for (std::size_t index = joint_index; index < trajectory.positions.size();
       index += trajectory.joint_count) {
    float& position = trajectory.positions[index];
    position =
        static_cast<float>(unwrap_waypoint(joint, position, previous_position, trajectory.step));
    previous_position = position;
  }
}

Result<> validate_waypoints(const JointSpecification& joint, std::size_t joint_index,
                            double start_position, const Trajectory& trajectory) {
  Duration offset{};
  for (std::size_t index = joint_index; index < trajectory.positions.size();
       index += trajectory.joint_count, offset += trajectory.step) {
    if (const double position = trajectory.positions[index]; position < joint.min_position ||
                                                             position > joint.max_position ||
                                                             joint.type == JointType::kContinuous) {
      RETURN_IF_ERROR(validate_planned_position(joint, position, start_position, offset));
    }
    // A policy may switch a gripper between open and closed from one waypoint to the next.
    if (!trajectory.velocities.empty() && joint.type != JointType::kGripper &&
        std::abs(trajectory.velocities[index]) > kMaxVelocityRatio * joint.max_velocity) {
      return Error{"joint \"" + joint.name +
                   "\" has velocity=" + std::to_string(trajectory.velocities[index]) +
                   ", far above max_velocity=" + std::to_string(joint.max_velocity) +
                   "; expected radians or metres per second"};
    }
  }
  return {};
}

}  // namespace

Result<> fit_trajectory(std::span<const JointSpecification> joints, const JointState& command,
                        Duration delay, Trajectory& trajectory) {
  for (std::size_t index = 0; index < joints.size(); ++index) {
    double start_position = command.positions[index];
    if (joints[index].type == JointType::kContinuous) {
      start_position += command.velocities[index] * to_seconds(delay);
      unwrap_waypoints(joints[index], index, start_position, trajectory);
    }
    if (const auto result = validate_waypoints(joints[index], index, start_position, trajectory);
        !result) {
      return Error{"chunk refused: " + result.error().message};
    }
  }
  return {};
}

}  // namespace fleetbrain

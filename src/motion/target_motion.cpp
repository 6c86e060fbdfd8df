#include "motion/target_motion.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fleetbrain {
namespace {

constexpr Duration kMinTargetStep = 10ms;
constexpr int kMaxTargetStepCount = 200;
// Of max_acceleration. The rest lets the limiter follow the interpolated waypoints.
constexpr double kTargetAccelerationFraction = 0.5;

}  // namespace

Trajectory plan_target_motion(std::span<const JointSpecification> joints, const JointState& start,
                              std::span<const double> targets, double speed_fraction,
                              Duration duration) {
  Trajectory trajectory;
  trajectory.joint_count = joints.size();
  trajectory.step = std::max(kMinTargetStep, duration / kMaxTargetStepCount);
  const auto waypoint_count = static_cast<std::size_t>(duration / trajectory.step + 2);
  trajectory.positions.resize(waypoint_count * joints.size());
  trajectory.velocities.resize(trajectory.positions.size());
  const double step_s = to_seconds(trajectory.step);
  for (std::size_t joint_index = 0; joint_index < joints.size(); ++joint_index) {
    const JointSpecification& joint = joints[joint_index];
    const double max_speed =
        joint.max_velocity * (joint.type == JointType::kGripper ? 1 : speed_fraction);
    const double max_change = kTargetAccelerationFraction * joint.max_acceleration * step_s;
    double position = start.positions[joint_index];
    double velocity = start.velocities[joint_index];
    for (std::size_t index = joint_index; index < trajectory.positions.size();
         index += joints.size()) {
      trajectory.positions[index] =
          static_cast<float>(joint.type == JointType::kContinuous
                                 ? position
                                 : std::clamp(position, joint.min_position, joint.max_position));
      trajectory.velocities[index] = static_cast<float>(velocity);
      // The distance that remains if the joint starts to brake now, and the speed from which it
      // can brake within that.
      const double distance = targets[joint_index] - position - velocity * step_s / 2;
      const double stopping_speed =
          std::min(std::sqrt(max_change * (2 * std::abs(distance) / step_s + max_change / 4)) -
                       max_change / 2,
                   std::abs(distance) / step_s);
      const double next_velocity =
          std::clamp(std::copysign(std::min(max_speed, stopping_speed), distance),
                     velocity - max_change, velocity + max_change);
      position += (std::exchange(velocity, next_velocity) + next_velocity) / 2 * step_s;
    }
  }
  return trajectory;
}

}  // namespace fleetbrain

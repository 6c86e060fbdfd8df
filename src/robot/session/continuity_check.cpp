#include "robot/session/continuity_check.h"

#include <cmath>

namespace fleetbrain {
namespace {

// A discontinuity is tolerated if the joint's max_velocity and max_acceleration span it in this
// time.
constexpr double kContinuityToleranceSeconds = 0.01;

// The distance from `requested` is the policy's own, which a later request would not remove.
bool is_discontinuous(double planned, double actual, double requested, double limit) {
  return std::abs(planned - actual) - std::abs(planned - requested) >
         limit * kContinuityToleranceSeconds;
}

bool exceeds_tolerance(const JointSpecification& joint, double position_error) {
  return std::abs(position_error) > joint.max_velocity * kContinuityToleranceSeconds;
}

}  // namespace

std::vector<float> copy_final_state(const proto::Trajectory& motion) {
  const auto joint_count = static_cast<std::ptrdiff_t>(motion.joint_count());
  std::vector<float> state(motion.positions().end() - joint_count, motion.positions().end());
  state.insert(state.end(), motion.velocities().end() - joint_count, motion.velocities().end());
  return state;
}

bool is_superseded(std::span<const JointSpecification> joints, const Trajectory& trajectory,
                   std::span<const float> requested_state, const JointState& state) {
  for (std::size_t index = 0; index < joints.size(); ++index) {
    if (is_discontinuous(trajectory.positions[index], state.positions[index],
                         requested_state[index], joints[index].max_velocity) ||
        is_discontinuous(trajectory.velocities[index], state.velocities[index],
                         requested_state[joints.size() + index], joints[index].max_acceleration)) {
      return true;
    }
  }
  return false;
}

bool starts_elsewhere(std::span<const JointSpecification> joints, const Trajectory& trajectory,
                      std::span<const float> requested_state, std::span<const double> positions) {
  const auto differs_from = [&](const auto& values) {
    for (std::size_t index = 0; index < joints.size(); ++index) {
      if (exceeds_tolerance(joints[index], trajectory.positions[index] - values[index])) {
        return true;
      }
    }
    return false;
  };
  return differs_from(requested_state) && differs_from(positions);
}

bool has_gripper_discontinuity(std::span<const JointSpecification> joints,
                               const Trajectory& trajectory, std::span<const double> positions) {
  for (std::size_t index = 0; index < joints.size(); ++index) {
    if (joints[index].type == JointType::kGripper &&
        exceeds_tolerance(joints[index], trajectory.positions[index] - positions[index])) {
      return true;
    }
  }
  return false;
}

void hold_grippers(std::span<const JointSpecification> joints, std::span<const double> positions,
                   Trajectory& trajectory) {
  for (std::size_t index = 0; index < trajectory.positions.size(); ++index) {
    if (const std::size_t joint = index % joints.size();
        joints[joint].type == JointType::kGripper) {
      trajectory.positions[index] = static_cast<float>(positions[joint]);
      trajectory.velocities[index] = 0;
    }
  }
}

}  // namespace fleetbrain

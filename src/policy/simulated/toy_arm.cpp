#include "policy/simulated/toy_arm.h"

#include <cmath>

namespace fleetbrain::toy_arm {
namespace {

// Lengths in metres.
constexpr double kShoulderHeight = 0.6;
constexpr double kLinkLength = 0.45;
// The horizontal distance from the waist axis at which solve_pose puts the tool.
constexpr double kWorkingReach = 0.5;
// solve_pose points the waist away from this x coordinate on the cell's axis.
constexpr double kAisleOriginX = -2;

bool is_within_limits(const JointVector& pose) {
  for (std::size_t index = 0; index < kJointCount; ++index) {
    const JointSpecification& joint = get_joints()[index];
    // Also false for NaN.
    if (!(pose[index] >= joint.min_position && pose[index] <= joint.max_position)) {
      return false;
    }
  }
  return true;
}

}  // namespace

const std::vector<JointSpecification>& get_joints() {
  static const std::vector<JointSpecification> joints = {
      {"base_x", JointType::kPrismatic, -5, 5, 1.5, 8},
      {"base_y", JointType::kPrismatic, -5, 5, 1.5, 8},
      {"waist", JointType::kRevolute, -3, 3, 2.5, 15},
      {"shoulder", JointType::kRevolute, -1.5, 2, 2.5, 15},
      {"elbow", JointType::kRevolute, -2.8, 0, 2.5, 15},
      {"gripper", JointType::kGripper, 0, 0.1, 0.6, 12},
  };
  return joints;
}

Point compute_tool_position(const JointVector& positions) {
  const double upper_angle = positions[kShoulder];
  const double lower_angle = upper_angle + positions[kElbow];
  const double reach = kLinkLength * (std::cos(upper_angle) + std::cos(lower_angle));
  return {.x = positions[kBaseX] + reach * std::cos(positions[kWaist]),
          .y = positions[kBaseY] + reach * std::sin(positions[kWaist]),
          .z = kShoulderHeight + kLinkLength * (std::sin(upper_angle) + std::sin(lower_angle))};
}

std::optional<JointVector> solve_pose(const Point& target) {
  const double height = target.z - kShoulderHeight;
  // The two links and the line from the shoulder to the tool form an isosceles triangle.
  const double base_angle = std::acos(std::hypot(kWorkingReach, height) / (2 * kLinkLength));
  JointVector pose{};
  pose[kWaist] = std::atan2(target.y, target.x - kAisleOriginX);
  pose[kBaseX] = target.x - kWorkingReach * std::cos(pose[kWaist]);
  pose[kBaseY] = target.y - kWorkingReach * std::sin(pose[kWaist]);
  pose[kShoulder] = std::atan2(height, kWorkingReach) + base_angle;
  pose[kElbow] = -2 * base_angle;
  pose[kGripper] = kOpenWidth;
  return is_within_limits(pose) ? std::optional(pose) : std::nullopt;
}

double compute_distance(const Point& first, const Point& second) {
  return std::hypot(first.x - second.x, first.y - second.y, first.z - second.z);
}

}  // namespace fleetbrain::toy_arm

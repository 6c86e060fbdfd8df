#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <vector>

#include "fleetbrain/motion.h"

// The arm that the simulated policy drives: a holonomic base, a waist, a two-link arm in the
// vertical plane, and a parallel gripper.
namespace fleetbrain::toy_arm {

enum JointIndex : std::size_t { kBaseX, kBaseY, kWaist, kShoulder, kElbow, kGripper, kJointCount };

using JointVector = std::array<double, kJointCount>;

// Metres in the frame of the arm's work cell; z points up.
struct Point {
  double x = 0;
  double y = 0;
  double z = 0;
};

// Gripper widths in metres. An item stalls the fingers at kItemWidth, and a command of
// kClosedWidth applies the gripping force. The fingers are clear of the item at kReleaseWidth.
inline constexpr double kOpenWidth = 0.08;
inline constexpr double kReleaseWidth = 0.075;
inline constexpr double kItemWidth = 0.05;
inline constexpr double kClosedWidth = 0.03;

// In the order of JointIndex.
const std::vector<JointSpecification>& get_joints();

// Forward kinematics: the position of the point between the fingers.
Point compute_tool_position(const JointVector& positions);

// Inverse kinematics: the pose, with an open gripper, in which the tool is at `target`. Returns
// std::nullopt if the pose would exceed a joint's position limits.
std::optional<JointVector> solve_pose(const Point& target);

double compute_distance(const Point& first, const Point& second);

}  // namespace fleetbrain::toy_arm

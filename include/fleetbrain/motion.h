#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The type decides the unit: radians for kRevolute, and metres for the others.
enum class JointType : std::uint8_t {
  kRevolute,
  kPrismatic,
  // The position is the opening width, so it decreases as the gripper closes.
  kGripper,
};

// Velocities are per second, and accelerations per second squared.
struct JointSpecification {
  std::string name;
  JointType type = JointType::kRevolute;
  double min_position = 0;
  double max_position = 0;
  double max_velocity = 0;
  double max_acceleration = 0;
  friend bool operator==(const JointSpecification&, const JointSpecification&) = default;
};

// Evenly spaced waypoints, row-major: value [waypoint * joint_count + joint].
struct Trajectory {
  std::size_t joint_count = 0;
  Duration step{};
  std::vector<float> positions;
  std::vector<float> velocities;  // Empty, or the same size as `positions`.
};

}  // namespace fleetbrain

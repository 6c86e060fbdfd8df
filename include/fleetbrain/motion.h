#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The type decides the unit: radians for kRevolute and kContinuous, and metres for the others.
enum class JointType : std::uint8_t {
  kRevolute,
  kPrismatic,
  // The position is the opening width, so it decreases as the gripper closes.
  kGripper,
  // Its measured position may wrap by whole turns, and its command never wraps. It has no range if
  // min_position and max_position are both 0, or both infinite.
  kContinuous,
};

enum class GripSensorType : std::uint8_t {
  kUndeclared,     // The measured width never proves that the fingers are empty.
  kNone,           // The same, and it shows no item either.
  kWidth,          // The measured width is that of the real fingers.
  kHoldingSignal,  // The driver's signal is passed to RobotRuntime::set_holding_signal.
};

// How the runtime can tell that a gripper is empty. kWidth and kHoldingSignal allow narrowing
// before the permit, a second try after an empty grasp, and a policy's flutter.
struct GripSensor {
  GripSensorType type = GripSensorType::kUndeclared;
  // The largest error of the measured width in metres: its step, noise and offset together.
  double resolution = 0;
  // The longest time from a command to the measurement or signal of its effect, including polling.
  Duration latency{};
  friend bool operator==(const GripSensor&, const GripSensor&) = default;
};

// Velocities are per second, and accelerations per second squared.
struct JointSpecification {
  std::string name;
  JointType type = JointType::kRevolute;
  double min_position = 0;
  double max_position = 0;
  double max_velocity = 0;
  double max_acceleration = 0;

  // The remaining limits are the robot's own: the policy's joints need not match them. A gripper
  // has neither.
  // Per second cubed. Unlimited by default.
  std::optional<double> max_jerk = std::nullopt;
  // The distance between command and measurement that stops the arm; infinity turns the check off.
  // The default is the distance of 50 ms at max_velocity, plus that of a servo lag of 50 ms.
  std::optional<double> max_following_error = std::nullopt;
  // Only for a gripper. It is the robot's own too.
  GripSensor grip_sensor = {};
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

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
  // min_position and max_position are both 0, or both infinite. With a range, the first measurement
  // after a start or a reset is shifted by the fewest whole turns that bring it into the range, or
  // nearest to it. If the range spans a turn, a measurement up to 45 degrees beyond it is not
  // shifted. Positions travel as float, which resolves 0.5 mrad after 1,000 turns.
  kContinuous,
};

// Percentages are of the gripper's range. The "sensor delay" is GripSensor::latency + 100 ms.
//
// With kUndeclared and kNone, and with kHoldingSignal until the first signal:
// - A closing by more than 2% grips an item. The fingers may return to their narrowest command in
//   every state, until the release.
// - The item has moved once another joint is 10 ms at max_velocity from its position at the
// closing.
// - An opening by more than 2% releases it, unless the measured width has followed the closing and
//   stays 10% above the command. Fingers that stall for 600 ms and then reach their command also
//   release it.
// - kFailed becomes kUnknown if the command has reached a new narrowest width in the last 100 ms.
//
// With kWidth and kHoldingSignal:
// - A contact is the signal, or a width that stalls more than `resolution` above the command for
//   the sensor delay.
// - Narrowing before the permit compresses an item by at most about 2%, or twice `resolution`. A
//   chunk that goes below RobotOptions::min_approach_opening is a grasp, and needs the permit.
// - A closing without a contact allows another. With kWidth, the fingers must have covered a
//   quarter of their distance to the command in each sensor delay, because a soft item slows them.
// - An item is released once the signal is false, the command has been at the item's width for
//   100 ms or is 10% above it, or the fingers close 10% past it.
// - kFailed and kUnknown wait for the sensor delay after a closing. A shutdown before then reports
//   kUnknown, and a crash gives PickState::kInterrupted.
// - After an opening with a kWidth above the command, another gripper waits for the sensor delay. A
//   gripper that loses its item blocks the other for that permit, unless it opens by over 2%.
//
// A reset or a restart continues a grip's command, unless something else has opened the fingers.
// That is never assumed for kNone, or while the signal is true. Otherwise it is assumed if:
// - They were measured 10% narrower, and are back at the width from which they closed, within 1% or
//   twice `resolution`.
// - At a restart, they are wider than the item was, by twice `resolution` or else by 4%.
// The journal records a closing command within 30 ms and two disk syncs. A first measured width of
// 0 means closed fingers for kUndeclared. For an unmeasured width it selects the recorded command,
// or else the open position.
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
  // The default is the distance of 50 ms at max_velocity, plus that of a servo lag of 50 ms. It
  // also stops a joint that was blocked for over 50 ms, and then runs faster than the plan.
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

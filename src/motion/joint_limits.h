#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

#include "fleetbrain/motion.h"
#include "fleetbrain/result.h"

namespace fleetbrain {

inline constexpr double kFullTurn = 2 * std::numbers::pi;

struct PositionRange {
  double min_position = -std::numeric_limits<double>::infinity();
  double max_position = std::numeric_limits<double>::infinity();
  friend bool operator==(const PositionRange&, const PositionRange&) = default;
};

// Infinite for a continuous joint that has no range.
inline PositionRange get_position_range(const JointSpecification& joint) noexcept {
  const bool is_omitted =
      joint.type == JointType::kContinuous && joint.min_position == 0 && joint.max_position == 0;
  return is_omitted ? PositionRange{} : PositionRange{joint.min_position, joint.max_position};
}

// Adds whole turns to `angle`, so that it is within half a turn of `reference_angle`.
inline double unwrap_angle(double angle, double reference_angle) noexcept {
  return angle + kFullTurn * std::rint((reference_angle - angle) / kFullTurn);
}

// Returns the meaning of a continuous joint's waypoint, `step` after `previous_position`. One
// within a turn of 0 may be wrapped, and is reached the shorter way round, unless the joint can
// reach it as given, or the shorter way leaves the range.
double unwrap_waypoint(const JointSpecification& joint, double position, double previous_position,
                       Duration step);

// The highest speed at the end of a step from which `acceleration` stops within `distance`, where
// `distance` is what remains if the step ends at speed 0.
inline double get_stopping_speed(double distance, double acceleration, double step) {
  const double half_change = acceleration * step / 2;
  return std::sqrt(half_change * half_change + 2 * acceleration * std::max(distance, 0.0)) -
         half_change;
}

// Fails if the planned `position` is so far outside the joint's range that its unit or its joint
// must be wrong. `start_position` is where the plan starts, `offset` before `position`. A plan may
// run into a limit at max_velocity, because the robot's limiter stops it there.
Result<> validate_planned_position(const JointSpecification& joint, double position,
                                   double start_position, Duration offset);

}  // namespace fleetbrain

#include "motion/joint_limits.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// Fractions of the range. A policy commands a gripper beyond its range to apply force.
constexpr double kArmMargin = 0.1;
constexpr double kGripperMargin = 1;

}  // namespace

double unwrap_waypoint(const JointSpecification& joint, double position, double previous_position,
                       Duration step) {
  const PositionRange range = get_position_range(joint);
  const double unwrapped_position = unwrap_angle(position, previous_position);
  const bool is_wrapped =
      std::abs(position) <= static_cast<float>(kFullTurn) &&
      std::abs(position - previous_position) > joint.max_velocity * to_seconds(step) &&
      unwrapped_position >= range.min_position && unwrapped_position <= range.max_position;
  return is_wrapped ? unwrapped_position : position;
}

Result<> validate_planned_position(const JointSpecification& joint, double position,
                                   double start_position, Duration offset) {
  const PositionRange range = get_position_range(joint);
  const bool has_range = range != PositionRange{};
  // A joint that starts outside its range can be planned back into it.
  const double lower =
      has_range ? std::min(range.min_position, start_position) : start_position - kFullTurn;
  const double upper =
      has_range ? std::max(range.max_position, start_position) : start_position + kFullTurn;
  const double margin =
      (joint.type == JointType::kGripper ? kGripperMargin : kArmMargin) * (upper - lower) +
      joint.max_velocity * to_seconds(offset);
  if (position >= lower - margin && position <= upper + margin) {
    return {};
  }
  return Error{"joint \"" + joint.name + "\" has position=" + std::to_string(position) +
               ", far outside " + std::to_string(lower) + " to " + std::to_string(upper) +
               "; expected radians or metres"};
}

}  // namespace fleetbrain

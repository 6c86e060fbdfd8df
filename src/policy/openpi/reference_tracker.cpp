#include "policy/openpi/reference_tracker.h"

#include <algorithm>
#include <cmath>

#include "motion/joint_limits.h"

namespace fleetbrain {
namespace {

// Fraction of the acceleration limit that is planned; the robot's limiter keeps the rest.
constexpr double kAccelerationFraction = 0.8;

// Element i is the largest `direction * position` that waypoint i may approach: that of the joint's
// range, or of the reference from i on, including the stop after its last waypoint.
std::vector<double> compute_bounds(const JointSpecification& joint, const JointReference& reference,
                                   double direction) {
  const PositionRange range = get_position_range(joint);
  std::vector<double> bounds(reference.waypoints.size(),
                             direction > 0 ? range.max_position : -range.min_position);
  const JointWaypoint& last = reference.waypoints.back();
  const double last_speed = std::max(0.0, direction * last.velocity);
  double extreme = direction * last.position +
                   last_speed * last_speed / (2 * kAccelerationFraction * joint.max_acceleration);
  for (std::size_t index = bounds.size(); index-- > 0;) {
    extreme = std::max(extreme, direction * reference.waypoints[index].position);
    bounds[index] = std::min(bounds[index], extreme);
  }
  return bounds;
}

}  // namespace

// Each step has constant acceleration, which the robot's cubic interpolation reproduces exactly.
std::vector<JointWaypoint> track_reference(const JointSpecification& joint, JointWaypoint start,
                                           const JointReference& reference) {
  const double step = to_seconds(reference.step);
  const double correction_time = to_seconds(reference.correction_time);
  const double acceleration = kAccelerationFraction * joint.max_acceleration;
  const std::vector<double> upper_bounds = compute_bounds(joint, reference, 1);
  const std::vector<double> lower_bounds = compute_bounds(joint, reference, -1);
  const auto get_max_speed = [&](double distance) {
    return std::min({joint.max_velocity, reference.max_speed,
                     get_stopping_speed(distance, acceleration, step)});
  };
  std::vector<JointWaypoint> motion{start};
  for (std::size_t index = 1; index < reference.waypoints.size(); ++index) {
    const JointWaypoint previous = motion.back();
    const double coasted_position = previous.position + previous.velocity * step / 2;
    const JointWaypoint target = reference.waypoints[index];
    // Solves velocity = target.velocity + error / correction_time for the error after this step.
    double velocity = (target.velocity * correction_time + target.position - coasted_position) /
                      (correction_time + step / 2);
    velocity = std::clamp(velocity, -get_max_speed(lower_bounds[index] + coasted_position),
                          get_max_speed(upper_bounds[index] - coasted_position));
    velocity = std::clamp(velocity, previous.velocity - acceleration * step,
                          previous.velocity + acceleration * step);
    motion.push_back({coasted_position + velocity * step / 2, velocity});
  }
  return motion;
}

}  // namespace fleetbrain

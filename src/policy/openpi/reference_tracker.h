#pragma once

#include <vector>

#include "fleetbrain/motion.h"

namespace fleetbrain {

struct JointWaypoint {
  double position = 0;
  double velocity = 0;
};

// The motion that a model requests for one joint. It need not be continuous or within the limits.
struct JointReference {
  Duration step{};
  std::vector<JointWaypoint> waypoints;
  Duration correction_time{};  // Time constant with which a position error decays.
  double max_speed = 0;        // The plan's highest speed, which no correction exceeds.
};

// Returns one waypoint for each of `reference`. The first is `start`. The motion is within the
// velocity and acceleration limits of `joint`, and brakes in time not to pass the joint's range or
// the position at which `reference` stops or reverses.
std::vector<JointWaypoint> track_reference(const JointSpecification& joint, JointWaypoint start,
                                           const JointReference& reference);

}  // namespace fleetbrain

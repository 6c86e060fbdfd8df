#pragma once

#include <span>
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

struct TrackedMotion {
  Trajectory trajectory;
  std::vector<Duration> reference_times;  // That each waypoint has reached. They ascend.
};

// Returns one waypoint for each of the references. The first is the last of `committed_motion`.
// Each joint stays within its velocity and acceleration limits, and brakes in time not to pass its
// range or the position at which its reference stops or reverses. The accelerations of the arm's
// joints are scaled alike, which keeps the direction of the motion. The time that an arm joint
// loses to a velocity limit, an acceleration limit or braking delays all references, and is not
// made up.
TrackedMotion track_references(std::span<const JointSpecification> joints,
                               const Trajectory& committed_motion,
                               std::span<const JointReference> references);

}  // namespace fleetbrain

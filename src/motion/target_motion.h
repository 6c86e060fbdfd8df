#pragma once

#include <span>

#include "fleetbrain/motion.h"

namespace fleetbrain {

// Plans `duration` of motion from `start` toward `targets`, where each joint comes to rest. Joints
// other than grippers use `speed_fraction` of their max_velocity.
Trajectory plan_target_motion(std::span<const JointSpecification> joints, const JointState& start,
                              std::span<const double> targets, double speed_fraction,
                              Duration duration);

}  // namespace fleetbrain

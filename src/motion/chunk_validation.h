#pragma once

#include "fleetbrain/robot_types.h"

namespace fleetbrain {

// Moves the wrapped angles of continuous joints into the command's turn, and fails if a position or
// a velocity is far outside its joint's limits. `trajectory` starts `delay` after `command`.
Result<> fit_trajectory(std::span<const JointSpecification> joints, const JointState& command,
                        Duration delay, Trajectory& trajectory);

}  // namespace fleetbrain

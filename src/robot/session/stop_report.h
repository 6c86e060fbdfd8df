#pragma once

#include "robot/control/shared_state.h"

namespace fleetbrain {

// Writes the tick half's counters to `status`, and its cause if it has stopped the arm. Any thread.
void add_tick_status(const SharedState& shared, std::span<const JointSpecification> joints,
                     RobotStatus& status);

}  // namespace fleetbrain

#pragma once

#include <span>

#include "brain/robot_entry.h"

namespace fleetbrain {

// Sets timing.phase_error of `robots`, which all send once per `period`: the change of each robot's
// due_time after which their requests reach the queue at equal intervals. The robots keep their
// cyclic order, and the errors sum to 0, so the mean rate stays the same.
void compute_phase_errors(BrainTime now, std::span<RobotService* const> robots, Duration period);

}  // namespace fleetbrain

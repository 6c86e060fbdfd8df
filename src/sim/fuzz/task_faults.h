#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some scenarios, adds bad tasks and grippers that fail every grasp.
void draw_task_faults(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

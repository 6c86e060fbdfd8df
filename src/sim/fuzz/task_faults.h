#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some scenarios, adds bad tasks and grippers that fail every grasp.
void draw_task_faults(ScenarioDraft& draft);

// In some scenarios, adds zones, a consumer of the event feed, and retries of failed tasks.
void draw_task_features(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, sound and defective model versions are rolled out and back during the faults.
void draw_rollouts(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

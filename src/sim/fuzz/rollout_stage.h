#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, rolls out one or two sound versions amid the faults, and rolls some back.
void draw_rollouts(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

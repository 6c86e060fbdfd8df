#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, makes the brains a home zone, and adds further zones with their faults.
void draw_zones(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

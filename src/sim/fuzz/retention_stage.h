#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// Extends some runs by purges, reuses of ids, restores, forced recoveries and reinstatements.
void draw_retention(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

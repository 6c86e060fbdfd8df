#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// Adds brains for a second pool, and moves some robots and rollouts to it.
void draw_pool(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

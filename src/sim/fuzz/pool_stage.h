#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// Sometimes adds a second pool with brains of its own, and moves some robots to it.
void draw_pool(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

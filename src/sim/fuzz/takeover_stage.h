#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// Adds faults of the kind robot_takeover.
void draw_takeovers(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

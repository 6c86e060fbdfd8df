#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// Gives the policy outputs and a state, and sometimes caches with a slow stage.
void draw_policy_state(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some scenarios, adds robots whose inputs make the policy fail.
void draw_bad_inputs(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

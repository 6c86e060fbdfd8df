#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some scenarios, starts brains at ledger version 1 and upgrades all or some of them.
void draw_upgrades(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

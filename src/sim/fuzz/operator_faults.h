#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// Adds a random subset of the operator's actions: membership changes, backups, restores, forced
// recoveries, other configuration values, resolutions of doubts and revocations.
void draw_operator_faults(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

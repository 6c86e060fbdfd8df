#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// An outdated brain cannot join or restore a ledger of a newer version, so each one is upgraded.
void complete_upgrades(Scenario& scenario);

// Adds a random subset of the operator's actions: membership changes, backups, restores, forced
// recoveries, other configuration values, resolutions of doubts and revocations.
void draw_operator_faults(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

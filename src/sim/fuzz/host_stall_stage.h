#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, adds a series of short pauses of one site's robots, as on an overcommitted host.
void draw_host_stalls(ScenarioDraft& draft);
// In some seeds, one brain or each leader in turn pauses repeatedly, or a leader's disk is slow,
// for most of the run. Robots and leaderships then move during the other faults.
void draw_slow_machines(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

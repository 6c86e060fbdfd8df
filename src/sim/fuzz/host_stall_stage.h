#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, adds a series of short pauses of one site's robots, as on an overcommitted host.
void draw_host_stalls(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

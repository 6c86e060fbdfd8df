#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, adds uplink policers, and times at which large packets vanish.
void draw_link_limits(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

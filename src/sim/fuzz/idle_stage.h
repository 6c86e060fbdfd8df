#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, idle arms hold, and waves of tasks make all arms of a site active within a second.
void draw_idle_mode(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

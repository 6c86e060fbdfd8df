#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// Some seeds give each robot a cellular path, which can be slow, narrow, short of budget or out.
void draw_cellular(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

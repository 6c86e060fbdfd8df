#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, gives the brains decoders, which can be slower than their accelerators.
void draw_decoding(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, makes the robots contend for the channel. In some of those, their cameras can
// saturate it, and the earlier observation size becomes the minimum.
void draw_contention(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// Some seeds send video, to brains whose memory for pictures can be small or absent.
void draw_video(ScenarioDraft& draft);

}  // namespace fleetbrain::sim

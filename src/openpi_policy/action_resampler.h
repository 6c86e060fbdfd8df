#pragma once

#include "openpi_policy/openpi_codec.h"

namespace fleetbrain {

// Converts a model's actions to a chunk. Row i is the state (i + 1) action steps after the
// observation, so the rows that elapse before the chunk starts are skipped. The first waypoint is
// the end of the committed motion, and joints without a column stay there. Leaves `chunk` empty if
// the actions end within one step of its start. Requires a column for each action joint.
void resample_actions(const OpenpiSettings& settings, const PolicyInput& input,
                      const ActionMatrix& actions, Trajectory& chunk);

// A chunk that brings the end of the committed motion to rest.
void plan_hold(const PolicyInput& input, Trajectory& chunk);

}  // namespace fleetbrain

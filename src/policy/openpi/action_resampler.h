#pragma once

#include "policy/openpi/openpi_codec.h"

namespace fleetbrain {

// Converts a model's actions to a chunk. Row i is the state (i + 1) action steps after the
// observation. Of the rows that elapse before the chunk starts, those that the committed motion
// covers are skipped. The chunk continues the position and velocity of the committed motion, and
// tracks the actions within the joints' limits; joints without a column stop. Fails if an action is
// not finite or far outside the limits, or if the actions end within one step of the chunk's start.
// Requires a column for each action joint.
Result<Trajectory> resample_actions(const OpenpiSettings& settings, const PolicyInput& input,
                                    const ActionMatrix& model_actions);

// A chunk that brings the end of the committed motion to rest, within the joints' limits.
Trajectory plan_hold(const OpenpiSettings& settings, const PolicyInput& input);

}  // namespace fleetbrain

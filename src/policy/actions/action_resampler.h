#pragma once

#include "config/adapter_settings.h"
#include "fleetbrain/policy.h"

namespace fleetbrain {

// Row-major.
struct ActionMatrix {
  std::size_t row_count = 0;
  std::size_t column_count = 0;
  std::vector<double> values;
};

struct ActionSettings {
  Duration action_step{};
  std::vector<OpenpiJoint> action_joints;  // In column order.
  std::vector<JointSpecification> joints;  // Of the policy.
};

// Converts a model's actions to a chunk. Row i is the state (i + 1) action steps after the
// observation. Of the rows that elapse before the chunk starts, those that the committed motion
// covers are skipped. The chunk continues the position and velocity of the committed motion, and
// tracks the actions within the joints' limits; joints without a column stop. Fails if an action is
// not finite or far outside the limits, or if the actions end within one step of the chunk's start.
// Requires a column for each action joint. The offsets of `outputs` count from the observation, and
// are delayed with the actions; a sample that the chunk does not reach is dropped.
Result<PolicyChunk> resample_actions(const ActionSettings& settings, const PolicyInput& input,
                                     const ActionMatrix& model_actions,
                                     std::span<const OutputSeries> outputs = {});

// A chunk that brings the end of the committed motion to rest, within the joints' limits.
Trajectory plan_hold(const ActionSettings& settings, const PolicyInput& input);

}  // namespace fleetbrain

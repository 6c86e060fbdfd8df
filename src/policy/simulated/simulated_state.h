#pragma once

#include <string_view>

#include "fleetbrain/policy.h"

// The simulated policy keeps a state for an observation that asks for one, and describes in its
// outputs what it was given.
namespace fleetbrain {

// Its data is the size of the state in bytes, as a decimal number.
inline constexpr std::string_view kStateBytesTensorName = "state_bytes";

// The result of compute_output_token for the request.
inline constexpr std::string_view kTokenOutputName = "token";
// The request's sequence minus that of the chunk whose state it got. 0 for an empty state, and -1
// for one of another robot or attempt, or a damaged one.
inline constexpr std::string_view kStateGapOutputName = "state_gap";

// `task_id` is empty without a task.
float compute_output_token(PlanSequence sequence, std::string_view task_id, std::uint64_t attempt);

// Replaces the outputs and the state of `chunk`.
void simulate_state(const PolicyInput& input, PolicyChunk& chunk);

}  // namespace fleetbrain

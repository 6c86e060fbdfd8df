#pragma once

#include <span>

#include "fleetbrain/policy_outputs.h"
#include "fleetbrain/result.h"
#include "proto/robot_control.pb.h"

// A chunk's attachments are its outputs and its policy state.
namespace fleetbrain {

// Checks the limits of fleetbrain/policy_outputs.h.
Result<> validate_attachments(std::span<const OutputSeries> outputs, std::string_view state);

// Rounds each offset down to a microsecond.
void encode_outputs(std::span<const OutputSeries> outputs, proto::Chunk& message);
// Reuses the memory of `outputs`. Fails unless all of the message's attachments are valid.
Result<> decode_outputs(const proto::Chunk& message, std::vector<OutputSeries>& outputs);

}  // namespace fleetbrain

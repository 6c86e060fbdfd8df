#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "config/adapter_settings.h"
#include "fleetbrain/policy.h"
#include "policy/actions/action_resampler.h"

// openpi's MessagePack messages. An array is a map with the binary keys __ndarray__, data, dtype
// and shape.
namespace fleetbrain {

// Fails if `input` lacks a configured tensor, or has it with another type or shape.
Result<> encode_openpi_observation(const OpenpiSettings& settings, const PolicyInput& input,
                                   std::string& message);

// Names the session in a message that was encoded with max_session_count. The id is a UUID.
void set_openpi_session(std::string_view session_id, std::string& message);

// Whether the server's first message announces that its model keeps a history of observations.
bool needs_openpi_session(std::string_view message);

// Reads a two-dimensional array: the reply itself, or its key `actions`.
Result<ActionMatrix> decode_openpi_actions(std::string_view message);

// Reads the map `fleetbrain_outputs` of a reply, whose numbers last for the whole chunk. Any other
// value becomes NaN, which validate_attachments refuses.
std::vector<OutputSeries> decode_openpi_outputs(std::string_view message);

}  // namespace fleetbrain

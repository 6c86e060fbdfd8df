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

// Fails if the server's first message announces that its model keeps a history of observations.
Result<> check_openpi_metadata(std::string_view message);

// Reads the two-dimensional array `actions` of a reply, and ignores its other keys.
Result<ActionMatrix> decode_openpi_actions(std::string_view message);

// Reads the map `fleetbrain_outputs` of a reply, whose numbers last for the whole chunk. Any other
// value becomes NaN, which validate_attachments refuses.
std::vector<OutputSeries> decode_openpi_outputs(std::string_view message);

}  // namespace fleetbrain

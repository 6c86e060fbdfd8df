#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "config/adapter_settings.h"
#include "fleetbrain/policy.h"

// openpi's MessagePack messages. An array is a map with the binary keys __ndarray__, data, dtype
// and shape.
namespace fleetbrain {

// Row-major.
struct ActionMatrix {
  std::size_t row_count = 0;
  std::size_t column_count = 0;
  std::vector<double> values;
};

// Fails if `input` lacks a configured tensor, or has it with another type or shape.
Result<> encode_openpi_observation(const OpenpiSettings& settings, const PolicyInput& input,
                                   std::string& message);

// Fails if the server's first message announces that its model keeps a history of observations.
Result<> check_openpi_metadata(std::string_view message);

// Reads the two-dimensional array `actions` of a reply, and ignores its other keys.
Result<ActionMatrix> decode_openpi_actions(std::string_view message);

}  // namespace fleetbrain

#pragma once

#include <string>
#include <string_view>

namespace fleetbrain {

// Users see this name for the pool or the model version that is the empty string in messages and
// records, as earlier releases leave it.
inline constexpr std::string_view kDefaultName = "default";

inline std::string encode_default_name(std::string_view name) {
  return std::string(name == kDefaultName ? std::string_view() : name);
}

constexpr std::string_view decode_default_name(std::string_view field) {
  return field.empty() ? kDefaultName : field;
}

}  // namespace fleetbrain

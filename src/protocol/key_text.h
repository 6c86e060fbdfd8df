#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/keys.h"

// A key as 64 hexadecimal digits. Both conversions take constant time.
namespace fleetbrain {

std::string format_key(const SecretKey& key);
std::optional<SecretKey> parse_key(std::string_view digits);

}  // namespace fleetbrain

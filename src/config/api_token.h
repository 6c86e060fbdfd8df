#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace fleetbrain {

// Each role includes the ones before it.
enum class ApiRole : std::uint8_t { kRead, kSubmit, kAdmin };

// Indexed by ApiRole.
const std::vector<std::string_view>& get_api_role_names();

using TokenHash = std::array<std::uint8_t, 32>;

// What a brain knows about one bearer token.
struct ApiToken {
  std::string name;
  ApiRole role = ApiRole::kRead;
  TokenHash hash{};
};

// SHA-256. Tokens are long random strings, so a fast hash suffices.
TokenHash hash_api_token(std::string_view token);

}  // namespace fleetbrain

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Each role includes the ones before it.
enum class ApiRole : std::uint8_t { kMetrics, kRead, kSubmit, kAdmin };

// Indexed by ApiRole.
const std::vector<std::string_view>& get_api_role_names();
inline std::string_view get_role_name(ApiRole role) {
  return get_api_role_names().at(static_cast<std::size_t>(role));
}

using TokenHash = std::array<std::uint8_t, 32>;

// What a brain knows about one bearer token.
struct ApiToken {
  std::string name;
  ApiRole role = ApiRole::kRead;
  TokenHash hash{};
  // Unless empty, the token has access to these sites only, and none to a brain's own routes.
  std::vector<std::string> sites;
  std::optional<std::chrono::sys_seconds> expiry_time;

  [[nodiscard]] bool allows_site(std::string_view site_name) const;
};

// SHA-256. Tokens are long random strings, so a fast hash suffices.
TokenHash hash_api_token(std::string_view token);

}  // namespace fleetbrain

#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>

#include "fleetbrain/result.h"

namespace fleetbrain {

// Each role includes the ones before it.
enum class Role : std::uint8_t { kRead, kSubmit, kAdmin };

// Accepts "read", "submit" and "admin", in any letter case.
Result<Role> parse_role(std::string_view text);
std::string_view get_role_name(Role role);

// SHA-256 of a token's text. A token is a long random string, so it needs no salt.
using TokenHash = std::array<std::uint8_t, 32>;
TokenHash compute_token_hash(std::string_view token);

// The valid bearer tokens. To revoke one, give the ApiHandler a new set without it.
class TokenSet {
 public:
  void add_token_hash(const TokenHash& hash, Role role) { roles_[hash] = role; }
  void add_token(std::string_view token, Role role) {
    add_token_hash(compute_token_hash(token), role);
  }
  [[nodiscard]] std::optional<Role> find_role(std::string_view token) const;

 private:
  std::map<TokenHash, Role> roles_;
};

}  // namespace fleetbrain

#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "config/api_token.h"

namespace fleetbrain {

// The valid bearer tokens. To revoke one, give the ApiHandler a new set without it.
class TokenSet {
 public:
  TokenSet() = default;
  explicit TokenSet(const std::vector<ApiToken>& tokens) {
    for (const ApiToken& token : tokens) {
      roles_[token.hash] = token.role;
    }
  }

  void add_token(std::string_view token, ApiRole role) { roles_[hash_api_token(token)] = role; }
  // Only hashes are compared, so the time taken reveals nothing about a token.
  [[nodiscard]] std::optional<ApiRole> find_role(std::string_view token) const {
    const auto entry = roles_.find(hash_api_token(token));
    return entry != roles_.end() ? std::optional(entry->second) : std::nullopt;
  }

 private:
  std::map<TokenHash, ApiRole> roles_;
};

}  // namespace fleetbrain

#pragma once

#include <map>
#include <string_view>

#include "config/api_token.h"

namespace fleetbrain {

// The valid bearer tokens. To revoke one, give the ApiHandler a new set without it.
class TokenSet {
 public:
  TokenSet() = default;
  explicit TokenSet(const std::vector<ApiToken>& tokens) {
    for (const ApiToken& token : tokens) {
      tokens_[token.hash] = token;
    }
  }

  // The token's name is that of its role.
  void add_token(std::string_view token, ApiRole role) {
    tokens_[hash_api_token(token)] = {std::string(get_role_name(role)), role};
  }
  // Returns nullptr for an unknown token. Only hashes are compared, so the time taken reveals
  // nothing about a token.
  [[nodiscard]] const ApiToken* find_token(std::string_view token) const {
    const auto entry = tokens_.find(hash_api_token(token));
    return entry != tokens_.end() ? &entry->second : nullptr;
  }

 private:
  std::map<TokenHash, ApiToken> tokens_;
};

}  // namespace fleetbrain

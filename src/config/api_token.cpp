#include "config/api_token.h"

#include <sodium.h>

#include <algorithm>

#include "support/common/bytes.h"

namespace fleetbrain {

const std::vector<std::string_view>& get_api_role_names() {
  static const std::vector<std::string_view> names = {"metrics", "read", "submit", "admin"};
  return names;
}

bool ApiToken::allows_site(std::string_view site_name) const {
  return sites.empty() || std::ranges::find(sites, site_name) != sites.end();
}

TokenHash hash_api_token(std::string_view token) {
  TokenHash hash;
  crypto_hash_sha256(hash.data(), get_bytes(token), token.size());
  return hash;
}

}  // namespace fleetbrain

#include "protocol/key_text.h"

#include <sodium.h>

namespace fleetbrain {

std::string format_key(const SecretKey& key) {
  std::array<char, 2 * sizeof(SecretKey) + 1> digits{};
  return sodium_bin2hex(digits.data(), digits.size(), key.data(), key.size());
}

std::optional<SecretKey> parse_key(std::string_view digits) {
  SecretKey key{};
  if (digits.size() != 2 * key.size() ||
      sodium_hex2bin(key.data(), key.size(), digits.data(), digits.size(), nullptr, nullptr,
                     nullptr) != 0) {
    return std::nullopt;
  }
  return key;
}

}  // namespace fleetbrain

#include "protocol/keys.h"

#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// libsodium selects its SIMD implementations here. Every key comes from a function that calls it.
void initialize_sodium() {
  static const int status = sodium_init();
  CHECK(status >= 0);
}

}  // namespace

SecretKey generate_secret_key() {
  initialize_sodium();
  SecretKey key;
  randombytes_buf(key.data(), key.size());
  return key;
}

SecretKey derive_key(const SecretKey& parent_key, std::string_view purpose,
                     std::string_view context) {
  initialize_sodium();
  // The length prefix keeps (purpose, context) pairs with equal concatenations distinct.
  std::string input;
  append_fields(input, static_cast<std::uint32_t>(purpose.size()));
  input.append(purpose).append(context);
  SecretKey key;
  crypto_generichash(key.data(), key.size(), get_bytes(input), input.size(), parent_key.data(),
                     parent_key.size());
  return key;
}

SecretKey derive_robot_key(const SecretKey& cluster_secret, const RobotIdentity& identity) {
  std::string context;
  append_fields(context, identity.site_id.value, identity.robot_id.value, identity.key_generation);
  return derive_key(cluster_secret, "robot", context);
}

void SecureRandom::fill_bytes(std::span<std::uint8_t> output) {
  while (!output.empty()) {
    if (position_ == buffer_.size()) {
      // The start of each block replaces the key, and is never output.
      randombytes_buf_deterministic(buffer_.data(), buffer_.size(), key_.data());
      std::memcpy(key_.data(), buffer_.data(), key_.size());
      position_ = key_.size();
    }
    const std::size_t byte_count = std::min(output.size(), buffer_.size() - position_);
    std::memcpy(output.data(), &buffer_[position_], byte_count);
    position_ += byte_count;
    output = output.subspan(byte_count);
  }
}

std::uint64_t SecureRandom::draw_integer() {
  std::array<std::uint8_t, sizeof(std::uint64_t)> bytes{};
  fill_bytes(bytes);
  return std::bit_cast<std::uint64_t>(bytes);
}

}  // namespace fleetbrain

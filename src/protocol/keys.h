#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "fleetbrain/identifiers.h"

namespace fleetbrain {

using SecretKey = std::array<std::uint8_t, 32>;

// Names one robot key. A packet's cleartext header carries it.
struct RobotIdentity {
  SiteId site_id;
  RobotId robot_id;
  std::uint32_t key_generation = 0;
  friend auto operator<=>(const RobotIdentity&, const RobotIdentity&) = default;
};

// Reads the operating system's random source.
SecretKey generate_secret_key();

// Derives an independent key for each `purpose` and `context` (keyed BLAKE2b).
SecretKey derive_key(const SecretKey& parent_key, std::string_view purpose,
                     std::string_view context = {});

// The only key that a robot holds.
SecretKey derive_robot_key(const SecretKey& cluster_secret, const RobotIdentity& identity);

// A cryptographic generator (ChaCha20). Production seeds it with generate_secret_key(), and the
// simulator with a key derived from the scenario's seed. Not thread-safe.
class SecureRandom {
 public:
  explicit SecureRandom(const SecretKey& seed) : key_(seed) {}
  // A copy would repeat the original's output.
  SecureRandom(const SecureRandom&) = delete;
  SecureRandom& operator=(const SecureRandom&) = delete;

  void fill_bytes(std::span<std::uint8_t> output);
  std::uint64_t draw_integer();

 private:
  SecretKey key_;
  std::array<std::uint8_t, 512> buffer_{};
  std::size_t position_ = buffer_.size();
};

}  // namespace fleetbrain

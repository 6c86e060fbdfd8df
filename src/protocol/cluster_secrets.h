#pragma once

#include <optional>

#include "protocol/keys.h"

namespace fleetbrain {

// RobotIdentity.key_generation = secret number * kKeyGenerationsPerSecret + the ledger's key
// generation. So each packet names its secret, with any release of the robot SDK.
inline constexpr std::uint32_t kKeyGenerationsPerSecret = 1'000'000;
inline constexpr std::uint32_t kMaxSecretNumber = 4000;

inline std::uint32_t get_secret_number(const RobotIdentity& identity) {
  return identity.key_generation / kKeyGenerationsPerSecret;
}
inline std::uint32_t get_ledger_key_generation(const RobotIdentity& identity) {
  return identity.key_generation % kKeyGenerationsPerSecret;
}

struct NumberedSecret {
  std::uint32_t number = 0;  // Counts the rotations.
  SecretKey key{};
  friend bool operator==(const NumberedSecret&, const NumberedSecret&) = default;
};

// What a brain accepts from robots and peers. It seals frames and issues grants with `active`.
struct ClusterSecrets {
  ClusterSecrets() = default;
  // A cluster that has had no rotation.
  ClusterSecrets(const SecretKey& key) : active{0, key} {}

  // An unknown number selects `active`, which then fails to authenticate the robot.
  [[nodiscard]] const SecretKey& select_secret(const RobotIdentity& identity) const {
    return secondary && secondary->number == get_secret_number(identity) ? secondary->key
                                                                         : active.key;
  }
  friend bool operator==(const ClusterSecrets&, const ClusterSecrets&) = default;

  NumberedSecret active;
  // During a rotation: first the next secret, and then the previous one.
  std::optional<NumberedSecret> secondary;
};

}  // namespace fleetbrain

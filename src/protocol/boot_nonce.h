#pragma once

#include <string_view>

namespace fleetbrain {

// Replaces the first half of a simulated arm's boot nonce. Every ledger version stores the nonce of
// a robot's last boot, so a site knows which of its robots are real.
inline constexpr std::string_view kSimulatedNoncePrefix = "fleetsim";

inline bool is_simulated_nonce(std::string_view nonce) {
  return nonce.starts_with(kSimulatedNoncePrefix);
}

}  // namespace fleetbrain

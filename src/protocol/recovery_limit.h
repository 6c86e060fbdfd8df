#pragma once

#include "fleetbrain/time.h"

namespace fleetbrain {

// The limit of promise P4. It depends on neither the horizon nor the rate, so each timeout that is
// derived from those has one of the following bounds.
inline constexpr Duration kRecoveryTimeLimit = 2s;
// For a delay that one recovery can contain several times, such as the gap before a retry.
inline constexpr Duration kMaxRecoveryStep = kRecoveryTimeLimit / 8;
// From a request that fails to the chunk of another brain. It leaves time for a second failure.
inline constexpr Duration kMaxFailoverTime = kRecoveryTimeLimit / 2;

}  // namespace fleetbrain

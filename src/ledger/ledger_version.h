#pragma once

#include <cstdint>

// Versions of a site's log commands and stored records. docs/upgrades.md has the rules.
namespace fleetbrain {

inline constexpr std::uint32_t kLedgerVersion1 = 1;
inline constexpr std::uint32_t kLedgerVersion2 = 2;
// This build applies every version from kLedgerVersion1 through this one.
inline constexpr std::uint32_t kMaxLedgerVersion = kLedgerVersion2;

}  // namespace fleetbrain

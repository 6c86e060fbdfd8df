#pragma once

#include <cstdint>
#include <stdexcept>

// Versions of a site's log commands and stored records. docs/operations/upgrades.md has the rules.
namespace fleetbrain {

inline constexpr std::uint32_t kLedgerVersion1 = 1;
inline constexpr std::uint32_t kLedgerVersion2 = 2;
inline constexpr std::uint32_t kLedgerVersion3 = 3;
inline constexpr std::uint32_t kLedgerVersion4 = 4;
inline constexpr std::uint32_t kLedgerVersion5 = 5;
// This build applies every version from kLedgerVersion1 through this one.
inline constexpr std::uint32_t kMaxLedgerVersion = kLedgerVersion5;

// Thrown for a command that this build cannot apply. The SiteState must be destroyed afterwards,
// and its writes discarded: a replica that skipped the command would diverge from the others.
class UnsupportedCommand : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

}  // namespace fleetbrain

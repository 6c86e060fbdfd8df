#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"

// A record of revoked robot keys outside the ledger, so that a restore cannot undo a revocation.
// Each record is an empty file with a descriptive name: writers need no lock, and copying one
// directory into another merges them.
namespace fleetbrain {

inline constexpr std::string_view kRevocationDirectoryName = "revoked_keys";

struct KeyRevocation {
  RobotId robot_id;
  std::uint32_t min_key_generation = 0;  // The lowest that is valid.
  bool is_disabled = false;              // No key of min_key_generation has been issued.
  friend auto operator<=>(const KeyRevocation&, const KeyRevocation&) = default;
};

// Durably adds `revocations` to `parent_directory`/revoked_keys. A new directory gets the owner of
// `parent_directory` if the caller may set it.
Result<> save_key_revocations(const std::filesystem::path& parent_directory, SiteId site_id,
                              const std::vector<KeyRevocation>& revocations);
// Returns every record of the site, sorted; a robot can have several.
Result<std::vector<KeyRevocation>> load_key_revocations(
    const std::filesystem::path& parent_directory, SiteId site_id);

}  // namespace fleetbrain

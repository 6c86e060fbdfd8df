#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"

// A record of revoked robot keys outside the ledger, so that a restore cannot undo a revocation.
// See config/marker_files.h.
namespace fleetbrain {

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

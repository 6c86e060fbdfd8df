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

// What a brain needs to refuse a robot's packets.
struct MinKeyGeneration {
  SiteId site_id;
  RobotId robot_id;
  std::uint32_t value = 0;
};

// Durably adds what a brain has learned from a leader. The ledger ignores these records.
Result<> save_min_key_generations(const std::filesystem::path& parent_directory,
                                  const std::vector<MinKeyGeneration>& generations);
// Returns the records of both save functions, for all sites; a robot can have several.
Result<std::vector<MinKeyGeneration>> load_min_key_generations(
    const std::filesystem::path& parent_directory);

}  // namespace fleetbrain

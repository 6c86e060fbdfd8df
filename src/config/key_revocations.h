#pragma once

#include <cstdint>

#include "fleetbrain/identifiers.h"

// A record of revoked robot keys outside the ledger, so that a restore cannot undo a revocation.
// See ledger/recovery/site_records.h.
namespace fleetbrain {

struct KeyRevocation {
  RobotId robot_id;
  std::uint32_t min_key_generation = 0;  // The lowest that is valid.
  bool is_disabled = false;              // No key of min_key_generation has been issued.
  friend auto operator<=>(const KeyRevocation&, const KeyRevocation&) = default;
};

// What a brain needs to refuse a robot's packets.
struct MinKeyGeneration {
  SiteId site_id;
  RobotId robot_id;
  std::uint32_t value = 0;
};

}  // namespace fleetbrain

#pragma once

#include <cstdint>
#include <vector>

#include "ledger/numbering/generation.h"

namespace fleetbrain {

// States that the history whose terms are in `term_generation` has started `generation`, or has had
// a quorum after another history started it.
struct GenerationRecord {
  std::uint32_t term_generation = 0;
  std::uint32_t generation = 0;
};

// The records outside a site's stores that can show that a store is old.
struct HistoryRecords {
  std::vector<MembershipRecord> memberships;
  std::vector<GenerationRecord> generations;
};

}  // namespace fleetbrain

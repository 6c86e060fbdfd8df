#pragma once

#include <cstdint>

#include "raft/generation.h"

// The ranges of the ledger's own numbers in each generation.
namespace fleetbrain {

inline constexpr NumberSeries kEpochSeries{48, 30};
inline constexpr NumberSeries kAttemptSeries{32, 20};
// The API sends an attempt as a JSON number, which clients may parse as a double.
static_assert(kAttemptSeries.get_base(kMaxGeneration + 1) < std::uint64_t{1} << 53);

// The generation's boot counts are greater than this. They have only 32 bits, so a robot's count
// starts at the generation, and the ledger keeps it from overtaking the clock.
constexpr std::uint32_t get_boot_count_base(std::uint32_t generation) {
  return generation <= kMaxCountedGeneration ? generation << 20 : generation - 1;
}

}  // namespace fleetbrain

#pragma once

#include <compare>
#include <cstdint>

namespace fleetbrain {

// States that a site has committed this many changes of its voters in this generation.
struct MembershipRecord {
  std::uint32_t generation = 0;
  std::uint64_t voter_change_count = 0;
  friend constexpr auto operator<=>(MembershipRecord, MembershipRecord) = default;
};

}  // namespace fleetbrain

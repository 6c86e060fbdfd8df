#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>

namespace fleetbrain {

// An integer that does not convert to or compare with integers of another tag.
template <typename Tag, typename Value>
struct Identifier {
  Value value{};
  friend constexpr auto operator<=>(Identifier, Identifier) = default;
};

using BrainId = Identifier<struct BrainIdTag, std::uint32_t>;
using SiteId = Identifier<struct SiteIdTag, std::uint32_t>;
// Unique within a site.
using RobotId = Identifier<struct RobotIdTag, std::uint32_t>;
// Lease epoch of one robot; 0 means none.
using Epoch = Identifier<struct EpochTag, std::uint64_t>;
// Number that the ledger issues to one boot of a robot; 0 means none.
using BootCount = Identifier<struct BootCountTag, std::uint32_t>;
// Number of a chunk request; 0 means none. Bits 32-63 are the BootCount.
using PlanSequence = Identifier<struct PlanSequenceTag, std::uint64_t>;

constexpr PlanSequence make_plan_sequence(BootCount boot_count, std::uint32_t counter) {
  return PlanSequence{std::uint64_t{boot_count.value} << 32 | counter};
}
constexpr BootCount get_boot_count(PlanSequence sequence) {
  return BootCount{static_cast<std::uint32_t>(sequence.value >> 32)};
}

}  // namespace fleetbrain

template <typename Tag, typename Value>
struct std::hash<fleetbrain::Identifier<Tag, Value>> {
  std::size_t operator()(fleetbrain::Identifier<Tag, Value> identifier) const noexcept {
    return std::hash<Value>{}(identifier.value);
  }
};

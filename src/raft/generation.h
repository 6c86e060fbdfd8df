#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>

#include "fleetbrain/time.h"

// A site starts in generation 0. Each restore or forced recovery starts another, whose number is
// its Unix time in seconds: the clock is the only state that the loss of every disk cannot erase.
namespace fleetbrain {

// Ledger version 1 counted generations from 1 to this value.
inline constexpr std::uint32_t kMaxCountedGeneration = 4095;
// Leaves 2^24 boot counts above it.
inline constexpr std::uint32_t kMaxGeneration =
    std::numeric_limits<std::uint32_t>::max() - (1U << 24);

constexpr std::uint32_t to_unix_seconds(WallTime time) {
  return static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(time.time_since_epoch() / 1s, 0, kMaxGeneration));
}

// Returns the first generation after both `previous_generation` and `time`. It must not serve
// before its second begins, or a later call could return it again.
constexpr std::uint32_t get_next_generation(std::uint32_t previous_generation, WallTime time) {
  return std::max({previous_generation, kMaxCountedGeneration, to_unix_seconds(time)}) + 1;
}

// A series of numbers in which each generation has a range above those of all earlier generations.
struct NumberSeries {
  // The binary logarithms of the size of a range, up to and above kMaxCountedGeneration.
  int counted_range_bits = 0;
  int range_bits = 0;

  // The generation's numbers are greater than this.
  [[nodiscard]] constexpr std::uint64_t get_base(std::uint32_t generation) const {
    return generation <= kMaxCountedGeneration
               ? std::uint64_t{generation} << counted_range_bits
               : get_counted_end() + (std::uint64_t{generation} << range_bits);
  }
  [[nodiscard]] constexpr std::uint64_t get_next_number(std::uint64_t previous,
                                                        std::uint32_t generation) const {
    return std::max(previous, get_base(generation)) + 1;
  }
  [[nodiscard]] constexpr std::uint32_t get_generation(std::uint64_t number) const {
    return static_cast<std::uint32_t>(number < get_counted_end()
                                          ? number >> counted_range_bits
                                          : (number - get_counted_end()) >> range_bits);
  }
  [[nodiscard]] constexpr std::uint64_t get_offset_in_generation(std::uint64_t number) const {
    return number - get_base(get_generation(number));
  }
  [[nodiscard]] constexpr std::uint64_t get_counted_end() const {
    return std::uint64_t{kMaxCountedGeneration + 1} << counted_range_bits;
  }
};

inline constexpr NumberSeries kTermSeries{40, 28};

// States that a site has committed this many changes of its voters in this generation.
struct MembershipRecord {
  std::uint32_t generation = 0;
  std::uint64_t voter_change_count = 0;
  friend constexpr auto operator<=>(MembershipRecord, MembershipRecord) = default;
};

}  // namespace fleetbrain

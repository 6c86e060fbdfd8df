#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

#include "fleetbrain/time.h"

namespace fleetbrain {

inline constexpr auto kChunkPartBounds =
    std::to_array<Duration>({1ms, 2ms, 5ms, 10ms, 15ms, 20ms, 30ms, 40ms, 50ms, 75ms, 100ms, 150ms,
                             200ms, 300ms, 500ms, 1s});
inline constexpr auto kBatchSizeBounds =
    std::to_array<std::uint64_t>({1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 64, 128});
// They index PickCycleCounts.counts.
inline constexpr auto kPickCycleBounds = std::to_array<Duration>(
    {500ms, 1s, 1500ms, 2s, 2500ms, 3s, 4s, 5s, 6s, 8s, 10s, 15s, 20s, 30s, 1min, 2min});

// counts[index] has the samples above the previous bound and up to kBounds[index]. The last count
// has those above all bounds. Histograms of several threads can be added.
template <const auto& kBounds>
struct BucketHistogram {
  using Value = typename std::remove_cvref_t<decltype(kBounds)>::value_type;

  void add_sample(Value value) {
    ++counts[std::ranges::count_if(kBounds, [value](Value bound) { return bound < value; })];
    sum += value;
  }
  BucketHistogram& operator+=(const BucketHistogram& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus{});
    sum += other.sum;
    return *this;
  }

  std::array<std::uint64_t, kBounds.size() + 1> counts{};
  Value sum{};
};

}  // namespace fleetbrain

#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The limits of one chunk.
inline constexpr std::size_t kMaxOutputCount = 16;
inline constexpr std::size_t kMaxOutputSampleCount = 256;  // Of each output.
inline constexpr std::size_t kMaxPolicyStateBytes = 16 << 10;

struct OutputSample {
  Duration offset{};  // From the chunk's first waypoint; at most one minute.
  float value = 0;
  friend bool operator==(const OutputSample&, const OutputSample&) = default;
};

// A named step function along a chunk's trajectory. It has no value before its first sample, and
// each value lasts until the next sample or the end of the chunk.
struct OutputSeries {
  std::string name;                   // 1 to 64 letters, digits, "_" and "-".
  std::vector<OutputSample> samples;  // At least one, in ascending order of offset.
  friend bool operator==(const OutputSeries&, const OutputSeries&) = default;
};

// The value of an OutputSeries at one tick.
struct OutputValue {
  std::string_view name;
  double value = 0;
};

}  // namespace fleetbrain

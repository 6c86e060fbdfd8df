#pragma once

#include <algorithm>
#include <span>

#include "fleetbrain/policy_outputs.h"

namespace fleetbrain {

// Evaluates a chunk's outputs for one tick.
class OutputSampler {
 public:
  // The result refers to `outputs`, and is valid until the next call. A chunk that still approaches
  // its first waypoint, at a negative `offset`, has that waypoint's values.
  std::span<const OutputValue> sample_outputs(std::span<const OutputSeries> outputs,
                                              Duration offset) noexcept {
    std::size_t value_count = 0;
    for (const OutputSeries& output : outputs) {
      const auto next = std::ranges::upper_bound(output.samples, std::max(offset, 0ns), {},
                                                 &OutputSample::offset);
      if (next != output.samples.begin()) {
        values_[value_count++] = {output.name, std::prev(next)->value};
      }
    }
    return {values_.data(), value_count};
  }

 private:
  std::vector<OutputValue> values_ = std::vector<OutputValue>(kMaxOutputCount);
};

}  // namespace fleetbrain

#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain::sim {

// Counts durations in microseconds, with a relative error of at most 2^-PrecisionBits.
template <unsigned PrecisionBits>
class BasicHistogram {
 public:
  void add_sample(Duration value) {
    const auto microseconds = static_cast<std::uint64_t>(std::max(value, Duration{}) / 1us);
    const auto shift = static_cast<unsigned>(std::bit_width(microseconds >> (PrecisionBits + 1)));
    const std::size_t index = (std::size_t{shift} << PrecisionBits) + (microseconds >> shift);
    if (index >= counts_.size()) {
      counts_.resize(index + 1);
    }
    ++counts_[index];
    ++sample_count_;
    max_microseconds_ = std::max(max_microseconds_, microseconds);
  }

  BasicHistogram& operator+=(const BasicHistogram& other) {
    counts_.resize(std::max(counts_.size(), other.counts_.size()));
    std::transform(other.counts_.begin(), other.counts_.end(), counts_.begin(), counts_.begin(),
                   std::plus{});
    sample_count_ += other.sample_count_;
    max_microseconds_ = std::max(max_microseconds_, other.max_microseconds_);
    return *this;
  }

  // The nearest-rank quantile, rounded up to the end of its bucket; 0 without samples.
  [[nodiscard]] double get_quantile_ms(double quantile) const {
    const double rank = std::ceil(quantile * static_cast<double>(sample_count_));
    std::uint64_t cumulative_count = 0;
    for (std::size_t index = 0; index < counts_.size(); ++index) {
      cumulative_count += counts_[index];
      if (static_cast<double>(cumulative_count) >= rank) {
        const std::size_t shift = std::max<std::size_t>(index >> PrecisionBits, 1) - 1;
        const std::uint64_t end = (index - (shift << PrecisionBits) + 1) << shift;
        return static_cast<double>(std::min(end - 1, max_microseconds_)) / 1000;
      }
    }
    return 0;
  }

 private:
  std::vector<std::uint64_t> counts_;
  std::uint64_t sample_count_ = 0;
  std::uint64_t max_microseconds_ = 0;
};

using Histogram = BasicHistogram<10>;
// For plots.
using CoarseHistogram = BasicHistogram<6>;

}  // namespace fleetbrain::sim

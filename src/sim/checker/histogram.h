#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain::sim {

// Counts integers or durations in microseconds, with a relative error of at most 2^-PrecisionBits.
template <unsigned PrecisionBits>
class BasicHistogram {
 public:
  void add_sample(Duration value) {
    add_sample(static_cast<std::uint64_t>(std::max(value, Duration{}) / 1us));
  }
  void add_sample(std::uint64_t value) {
    const auto shift = static_cast<unsigned>(std::bit_width(value >> (PrecisionBits + 1)));
    const std::size_t index = (std::size_t{shift} << PrecisionBits) + (value >> shift);
    if (index >= counts_.size()) {
      counts_.resize(index + 1);
    }
    ++counts_[index];
    ++sample_count_;
    sum_ += value;
    max_value_ = std::max(max_value_, value);
  }

  BasicHistogram& operator+=(const BasicHistogram& other) {
    counts_.resize(std::max(counts_.size(), other.counts_.size()));
    std::transform(other.counts_.begin(), other.counts_.end(), counts_.begin(), counts_.begin(),
                   std::plus{});
    sample_count_ += other.sample_count_;
    sum_ += other.sum_;
    max_value_ = std::max(max_value_, other.max_value_);
    return *this;
  }

  // The nearest-rank quantile, rounded up to the end of its bucket; 0 without samples.
  [[nodiscard]] double get_quantile(double quantile) const {
    const double rank = std::ceil(quantile * static_cast<double>(sample_count_));
    std::uint64_t cumulative_count = 0;
    for (std::size_t index = 0; index < counts_.size(); ++index) {
      cumulative_count += counts_[index];
      if (static_cast<double>(cumulative_count) >= rank) {
        const std::size_t shift = std::max<std::size_t>(index >> PrecisionBits, 1) - 1;
        const std::uint64_t end = (index - (shift << PrecisionBits) + 1) << shift;
        return static_cast<double>(std::min(end - 1, max_value_));
      }
    }
    return 0;
  }
  [[nodiscard]] double get_quantile_ms(double quantile) const {
    return get_quantile(quantile) / 1000;
  }
  [[nodiscard]] std::uint64_t get_count() const { return sample_count_; }
  [[nodiscard]] double get_mean() const {
    return sample_count_ == 0 ? 0 : static_cast<double>(sum_) / static_cast<double>(sample_count_);
  }

 private:
  std::vector<std::uint64_t> counts_;
  std::uint64_t sample_count_ = 0;
  std::uint64_t sum_ = 0;
  std::uint64_t max_value_ = 0;
};

using Histogram = BasicHistogram<10>;
// For plots.
using CoarseHistogram = BasicHistogram<6>;

}  // namespace fleetbrain::sim

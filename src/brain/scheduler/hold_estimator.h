#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Measures by how much backlogs make hold times exceed the planned one: the upper quartile of the
// longest excess of each recent plan interval. Unlike a quantile over requests, it ignores a single
// stall, whose backlog is gone before any robot could use a longer delay.
class HoldEstimator {
 public:
  void record_excess(Duration excess) {
    interval_maximum_ = std::max(interval_maximum_.value_or(0ns), excess);
  }

  void finish_interval() {
    if (interval_maximum_) {
      maxima_[interval_count_++ % maxima_.size()] = *interval_maximum_;
      interval_maximum_.reset();
      auto sorted = maxima_;
      const auto quartile = sorted.begin() + std::ssize(sorted) * 3 / 4;
      std::ranges::nth_element(sorted, quartile);
      excess_ = *quartile;
    }
  }

  [[nodiscard]] Duration get_excess() const { return excess_; }

 private:
  static constexpr std::size_t kIntervalCount = 32;

  std::array<Duration, kIntervalCount> maxima_{};
  std::size_t interval_count_ = 0;
  std::optional<Duration> interval_maximum_;
  Duration excess_{};
};

}  // namespace fleetbrain

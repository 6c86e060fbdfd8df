#pragma once

#include <array>
#include <cstdint>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Estimates the duration that kMissRate of the samples exceed. The window is too short to contain
// that quantile, so it is extrapolated from two order statistics along an exponential tail.
class QuantileTracker {
 public:
  static constexpr double kMissRate = 0.01;
  static constexpr std::size_t kWindowSize = 32;

  void add_sample(Duration sample);

  // Each result is 0 without a sample. The largest sample of the window has no effect on the first
  // three, unless it is the only one.
  [[nodiscard]] Duration get_quantile() const { return quantile_; }
  [[nodiscard]] Duration get_second_largest() const { return second_largest_; }
  [[nodiscard]] Duration get_upper_quartile() const { return upper_quartile_; }
  [[nodiscard]] Duration get_minimum() const { return minimum_; }
  [[nodiscard]] Duration find_newest_maximum(std::size_t sample_count) const;
  [[nodiscard]] bool is_empty() const { return sample_count_ == 0; }
  // False while the window has too few samples above its upper quartile to extrapolate.
  [[nodiscard]] bool has_tail() const;

 private:
  std::array<std::uint32_t, kWindowSize> microseconds_{};
  std::uint64_t sample_count_ = 0;
  Duration quantile_{};
  Duration second_largest_{};
  Duration upper_quartile_{};
  Duration minimum_{};
};

}  // namespace fleetbrain

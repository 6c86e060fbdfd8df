#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Seeded, non-cryptographic generator (SplitMix64) with 8 bytes of state. Its distributions do not
// depend on the standard library's implementation, so a seed gives the same values everywhere.
class Random {
 public:
  using result_type = std::uint64_t;

  explicit Random(std::uint64_t seed) : state_(seed) {}
  // Generators of one seed with different `stream` values are independent.
  Random(std::uint64_t seed, std::uint64_t stream) : state_(Random(Random(seed)() ^ stream)()) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }

  result_type operator()() {
    state_ += 0x9e3779b97f4a7c15;
    std::uint64_t bits = (state_ ^ (state_ >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // Uniform in [0, count). Requires count > 0.
  std::uint64_t draw_index(std::uint64_t count) { return (*this)() % count; }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  double draw_uniform(double low, double high) { return low + (high - low) * draw_fraction(); }
  bool draw_bernoulli(double probability) { return draw_fraction() < probability; }
  double draw_exponential(double mean) { return -mean * std::log(1 - draw_fraction()); }
  // Standard normal, by the Box-Muller transform.
  double draw_normal() {
    const double radius = std::sqrt(draw_exponential(2));
    return radius * std::cos(2 * std::numbers::pi * draw_fraction());
  }
  // Uniform between `low` and `high`.
  Duration draw_duration(Duration low, Duration high) {
    return low + scale_duration(high - low, draw_fraction());
  }

 private:
  std::uint64_t state_;
};

}  // namespace fleetbrain

#include "robot/session/quantile_tracker.h"

#include <algorithm>
#include <limits>
#include <span>

namespace fleetbrain {
namespace {

// Ranks count from 1 at the largest sample.
constexpr std::size_t kTailRank = 2;

constexpr std::size_t get_quartile_rank(std::size_t sample_count) { return sample_count / 4 + 1; }

static_assert(get_quartile_rank(QuantileTracker::kWindowSize) > kTailRank);
static_assert(QuantileTracker::kMissRate * QuantileTracker::kWindowSize < kTailRank);

// The probability that a new sample exceeds the one of kTailRank by `factor` times its distance to
// the upper quartile. In an exponential tail, the gap below rank k is exponential with mean 1 / k.
constexpr double compute_miss_rate(std::size_t sample_count, double factor) {
  double miss_rate = kTailRank / static_cast<double>(sample_count + 1);
  for (std::size_t rank = kTailRank; rank < get_quartile_rank(sample_count); ++rank) {
    miss_rate /= 1 + factor / static_cast<double>(rank + 1);
  }
  return miss_rate;
}

// By sample count: the factor that gives kMissRate, found by bisection.
constexpr auto kExtrapolationFactors = [] {
  std::array<double, QuantileTracker::kWindowSize + 1> factors{};
  for (std::size_t count = 0; count < factors.size(); ++count) {
    double step = 1 / QuantileTracker::kMissRate;
    for (int bit = 0; bit < std::numeric_limits<float>::digits; ++bit, step /= 2) {
      if (compute_miss_rate(count, factors[count] + step) > QuantileTracker::kMissRate) {
        factors[count] += step;
      }
    }
  }
  return factors;
}();

}  // namespace

void QuantileTracker::add_sample(Duration sample) {
  microseconds_[sample_count_++ % kWindowSize] =
      static_cast<std::uint32_t>(std::clamp<Duration>(sample, 0ns, 1h) / 1us);
  std::array window = microseconds_;
  const auto samples = std::span(window).first(std::min(sample_count_, kWindowSize));
  std::ranges::sort(samples, std::greater());
  const std::size_t tail_rank = std::min(kTailRank, samples.size());
  const std::size_t quartile_rank = std::max(tail_rank, get_quartile_rank(samples.size()));
  minimum_ = 1us * samples.back();
  upper_quartile_ = 1us * samples[quartile_rank - 1];
  second_largest_ = 1us * samples[tail_rank - 1];
  quantile_ = second_largest_ + scale_duration(second_largest_ - upper_quartile_,
                                               kExtrapolationFactors[samples.size()]);
}

bool QuantileTracker::has_tail() const { return get_quartile_rank(sample_count_) > kTailRank; }

Duration QuantileTracker::find_newest_maximum(std::size_t sample_count) const {
  std::uint32_t maximum = 0;
  for (std::size_t age = 1; age <= std::min(sample_count, kWindowSize); ++age) {
    maximum = std::max(maximum, microseconds_[(sample_count_ - age) % kWindowSize]);
  }
  return 1us * maximum;
}

}  // namespace fleetbrain

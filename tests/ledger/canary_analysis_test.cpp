#include "ledger/leader/canary_analysis.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "support/common/random.h"

namespace fleetbrain {
namespace {

proto::VersionCounts make_counts(std::uint64_t picked_count, std::uint64_t failed_count) {
  proto::VersionCounts counts;
  counts.set_picked_count(picked_count);
  counts.set_failed_count(failed_count);
  return counts;
}

void draw_attempt(Random& random, double failure_rate, double mean_cycle_ms,
                  proto::VersionCounts& counts) {
  if (random.draw_bernoulli(failure_rate)) {
    return counts.set_failed_count(counts.failed_count() + 1);
  }
  const auto cycle_ms = static_cast<std::uint64_t>(mean_cycle_ms * random.draw_uniform(0.3, 1.7));
  counts.set_picked_count(counts.picked_count() + 1);
  counts.set_cycle_ms_sum(counts.cycle_ms_sum() + cycle_ms);
  counts.set_cycle_ms_square_sum(counts.cycle_ms_square_sum() + cycle_ms * cycle_ms);
}

// Repeats the stop tests after each attempt of a candidate on a tenth of the robots. Returns its
// attempts at the stop for each of `run_count` seeds, in ascending order; 5,001 if none came.
std::vector<int> simulate_rollouts(int run_count, double old_failure_rate, double new_failure_rate,
                                   double cycle_ratio) {
  std::vector<int> attempt_counts;
  for (int seed = 0; seed < run_count; ++seed) {
    Random random(seed, 0);
    proto::VersionCounts baseline;
    proto::VersionCounts candidate;
    int& attempt_count = attempt_counts.emplace_back();
    while (++attempt_count <= 5000) {
      for (int index = 0; index < 9; ++index) {
        draw_attempt(random, old_failure_rate, 3000, baseline);
      }
      draw_attempt(random, new_failure_rate, 3000 * cycle_ratio, candidate);
      if (has_higher_failure_rate(baseline, candidate) ||
          compute_min_cycle_ratio(baseline, candidate) > 1.2) {
        break;
      }
    }
  }
  std::ranges::sort(attempt_counts);
  return attempt_counts;
}

TEST(CanaryAnalysisTest, StopsAtMostOneSoundVersionInAHundred) {
  for (const double failure_rate : {0.01, 0.2}) {
    EXPECT_GT(simulate_rollouts(300, failure_rate, failure_rate, 1)[3], 5000) << failure_rate;
  }
}

TEST(CanaryAnalysisTest, StopsAWorseVersionAfterTheDocumentedAttempts) {
  EXPECT_LE(simulate_rollouts(101, 0.01, 0.5, 1)[50], 15);
  EXPECT_LE(simulate_rollouts(101, 0.01, 0.04, 1)[50], 1000);
  EXPECT_LE(simulate_rollouts(101, 0.01, 0.01, 1.5)[50], 100);
}

TEST(CanaryAnalysisTest, NeverStopsABetterVersion) {
  EXPECT_FALSE(has_higher_failure_rate(make_counts(500, 500), make_counts(1000, 0)));
  EXPECT_FALSE(has_higher_failure_rate({}, {}));
  EXPECT_EQ(compute_min_cycle_ratio({}, {}), 0);
}

// The examples of Newcombe (1998), Statistics in Medicine 17, pages 857 and 873.
TEST(CanaryAnalysisTest, IntervalsMatchPublishedValues) {
  const Estimate rate = *estimate_success_rate(make_counts(81, 182));
  EXPECT_NEAR(rate.low, 0.2553, 1e-4);
  EXPECT_NEAR(rate.high, 0.3662, 1e-4);
  const Estimate change = *estimate_success_change(make_counts(48, 32), make_counts(56, 14));
  EXPECT_NEAR(change.low, 0.0524, 1e-4);
  EXPECT_NEAR(change.high, 0.3339, 1e-4);
  EXPECT_FALSE(estimate_success_change(make_counts(29, 0), make_counts(56, 14)));
}

TEST(CanaryAnalysisTest, IntervalOfTheCycleRatioCoversTheTrueValueNineteenTimesInTwenty) {
  Random random(1, 0);
  int covering_count = 0;
  for (int run = 0; run < 2000; ++run) {
    proto::VersionCounts baseline;
    proto::VersionCounts candidate;
    for (int index = 0; index < 60; ++index) {
      draw_attempt(random, 0, 3000, baseline);
      draw_attempt(random, 0, 3300, candidate);
    }
    const Estimate ratio = *estimate_cycle_ratio(baseline, candidate);
    covering_count += ratio.low <= 1.1 && 1.1 <= ratio.high ? 1 : 0;
  }
  EXPECT_NEAR(covering_count, 1900, 30);
}

}  // namespace
}  // namespace fleetbrain

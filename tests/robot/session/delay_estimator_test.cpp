#include "robot/session/delay_estimator.h"

#include <gtest/gtest.h>

#include <cmath>

#include "support/common/random.h"

namespace fleetbrain {
namespace {

void fill_window(DelayEstimator& estimator, Duration round_trip) {
  for (std::size_t count = 0; count < QuantileTracker::kWindowSize; ++count) {
    estimator.add_round_trip(round_trip);
  }
}

TEST(QuantileTrackerTest, MeetsTheMissRateOnSeveralDistributions) {
  Random random(1);
  const std::function<double()> distributions[] = {
      [&] { return random.draw_exponential(1); },
      [&] { return 30 + random.draw_exponential(1) + random.draw_exponential(1); },
      [&] { return random.draw_uniform(1, 2); },
  };
  for (const auto& draw_sample : distributions) {
    QuantileTracker tracker;
    constexpr int kSampleCount = 100'000;
    int miss_count = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      const Duration sample = scale_duration(10ms, draw_sample());
      miss_count += sample > tracker.get_quantile() ? 1 : 0;
      tracker.add_sample(sample);
    }
    const double expected_count = QuantileTracker::kMissRate * kSampleCount;
    EXPECT_LE(miss_count, expected_count + 3 * std::sqrt(expected_count));
  }
}

TEST(DelayEstimatorTest, AddsOnlyTheSchedulingSlackToAPredictableTurnaround) {
  DelayEstimator estimator(100ms, 1s);
  estimator.set_schedule(900ms, 90ms, 80ms);
  fill_window(estimator, 10ms);
  estimator.add_round_trip(400ms);
  EXPECT_EQ(estimator.get_delay(), 100ms + kSchedulingSlack);
  EXPECT_EQ(estimator.get_hold_time(/*is_scheduled=*/false), 170ms);
}

TEST(DelayEstimatorTest, ShortensTheDelayToTheCoverageOnlyIfThatUsuallySuffices) {
  DelayEstimator estimator(100ms, 1s);
  for (Duration round_trip = 10ms; round_trip < 42ms; round_trip += 1ms) {
    estimator.add_round_trip(round_trip);
  }
  const Duration delay = estimator.choose_delay(100ms, 800ms);
  EXPECT_GT(delay, 150ms);
  EXPECT_EQ(estimator.choose_delay(100ms, 140ms), 140ms);
  EXPECT_EQ(estimator.choose_delay(100ms, 120ms), delay);
}

TEST(DelayEstimatorTest, LeavesOnePeriodOfCoverage) {
  DelayEstimator estimator(100ms, 800ms);
  fill_window(estimator, 300ms);
  EXPECT_EQ(estimator.choose_delay(300ms, 800ms), 600ms + kSchedulingSlack);
  EXPECT_EQ(estimator.choose_delay(600ms, 800ms), 700ms);
}

TEST(DelayEstimatorTest, IgnoresRepliesThatWaitedThroughAPause) {
  DelayEstimator estimator(100ms, 500ms);
  fill_window(estimator, 60ms);
  fill_window(estimator, 3s);
  EXPECT_EQ(estimator.get_round_trip(), 60ms);
  EXPECT_EQ(estimator.get_delay(), 60ms + kSchedulingSlack);
}

TEST(DelayEstimatorTest, OneFastReplyEndsTheEffectOfASlowLinkOnFallback) {
  DelayEstimator estimator(100ms, 1s);
  fill_window(estimator, 800ms);
  estimator.add_round_trip(10ms);
  const Duration delay = estimator.choose_delay(30ms, 0ms);
  EXPECT_LE(delay, 70ms);
  EXPECT_LE(estimator.choose_round_trip(30ms, delay), delay - 30ms);
  EXPECT_LE(estimator.choose_overdue_timeout(30ms, delay), delay);
}

TEST(DelayEstimatorTest, KeepsTheRoundTripAtAnOwnerChange) {
  DelayEstimator estimator(100ms, 800ms);
  fill_window(estimator, 310ms);
  estimator.handle_owner_change();
  EXPECT_EQ(estimator.choose_delay(20ms, 0ms), 330ms + kSchedulingSlack);
  EXPECT_EQ(estimator.choose_round_trip(20ms, 340ms), 310ms);
}

TEST(DelayEstimatorTest, ForgetsAStallAfterOneHorizonAtAnyRate) {
  for (const Duration period : {50ms, 100ms, 700ms}) {
    DelayEstimator estimator(100ms, 800ms);
    estimator.set_schedule(period, 40ms, {});
    fill_window(estimator, 310ms);
    for (Duration time{}; time <= 800ms; time += period) {
      EXPECT_GT(estimator.get_delay(), 350ms);
      estimator.add_round_trip(10ms);
    }
    EXPECT_LT(estimator.get_delay(), 80ms);
  }
}

}  // namespace
}  // namespace fleetbrain

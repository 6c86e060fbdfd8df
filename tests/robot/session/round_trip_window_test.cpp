#include "robot/session/round_trip_window.h"

#include <gtest/gtest.h>

#include <functional>

#include "support/common/random.h"

namespace fleetbrain {
namespace {

class RoundTripWindowTest : public testing::Test {
 protected:
  void add_samples(int count, Duration round_trip, Duration period = 100ms) {
    for (int index = 0; index < count; ++index) {
      estimator.add_sample(now += period, round_trip);
    }
  }

  RoundTripWindow estimator;
  RobotTime now{1h};
};

TEST_F(RoundTripWindowTest, MeetsTheMissRatesOnSeveralDistributions) {
  Random random(1);
  const std::function<double()> distributions[] = {
      [&] { return random.draw_exponential(1); },
      [&] { return 30 + random.draw_exponential(1) + random.draw_exponential(1); },
      [&] { return random.draw_uniform(1, 2); },
  };
  for (const auto& draw_sample : distributions) {
    constexpr int kSampleCount = 100'000;
    int likely_miss_count = 0;
    int safe_miss_count = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      const Duration sample = scale_duration(10ms, draw_sample());
      likely_miss_count += sample > estimator.get_likely_round_trip() ? 1 : 0;
      safe_miss_count += sample > estimator.get_safe_round_trip() ? 1 : 0;
      add_samples(1, sample);
    }
    EXPECT_LT(likely_miss_count, kSampleCount * 3 / 100);
    EXPECT_LT(safe_miss_count, kSampleCount / 1000);
  }
}

TEST_F(RoundTripWindowTest, AddsOnlyTheSchedulingSlackToAConstantRoundTrip) {
  add_samples(32, 310ms);
  EXPECT_EQ(estimator.get_min_round_trip(), 310ms);
  EXPECT_EQ(estimator.get_safe_round_trip(), 313ms);
}

TEST_F(RoundTripWindowTest, FollowsAnIncreaseAtOnceAndItsMinimumExpires) {
  add_samples(32, 10ms);
  add_samples(1, 200ms);
  EXPECT_GT(estimator.get_likely_round_trip(), 200ms);
  add_samples(3, 200ms, 10s);
  EXPECT_EQ(estimator.get_min_round_trip(), 200ms);
}

TEST_F(RoundTripWindowTest, LargeRiseNeedsTwoSamples) {
  add_samples(32, 10ms, 100ms);
  add_samples(1, 1300ms, 100ms);
  EXPECT_LT(estimator.get_safe_round_trip(), 400ms);
  add_samples(1, 1300ms, 100ms);
  EXPECT_GT(estimator.get_likely_round_trip(), 1300ms);
}

TEST_F(RoundTripWindowTest, ForgetsAStallAfterOneHorizonAtAnyRate) {
  for (const Duration period : {50ms, 100ms, 700ms}) {
    add_samples(32, 310ms, period);
    EXPECT_GT(estimator.get_safe_round_trip(), 310ms);
    add_samples(static_cast<int>(800ms / period), 10ms, period);
    EXPECT_LT(estimator.get_safe_round_trip(), 40ms);
    add_samples(32, 10ms, period);
    EXPECT_EQ(estimator.get_safe_round_trip(), 13ms);
  }
}

}  // namespace
}  // namespace fleetbrain

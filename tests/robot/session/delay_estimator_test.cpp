#include "robot/session/delay_estimator.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

TEST(DelayEstimatorTest, UsesRemainingCoverageOnlyAfterMissedDeadline) {
  DelayEstimator estimator(100ms, 500ms);
  EXPECT_EQ(estimator.choose_delay(200ms, 100ms), 100ms);
  estimator.handle_missed_deadline(100ms);
  EXPECT_EQ(estimator.choose_delay(300ms, 100ms), 115ms);
  EXPECT_EQ(estimator.choose_delay(200ms, 100ms), 195ms);
  EXPECT_EQ(estimator.choose_delay(50ms, 100ms), 115ms);
  estimator.add_turnaround(50ms);
  EXPECT_LT(estimator.choose_delay(200ms, 100ms), 115ms);
}

TEST(DelayEstimatorTest, UsesTheLongestDelayAfterRepeatedRefusals) {
  DelayEstimator estimator(100ms, 1s);
  estimator.handle_refusal();
  EXPECT_EQ(estimator.choose_delay(50ms, 100ms), 100ms);
  estimator.handle_refusal();
  EXPECT_EQ(estimator.choose_delay(50ms, 100ms), 500ms);
  EXPECT_EQ(estimator.choose_delay(800ms, 100ms), 100ms);
}

TEST(DelayEstimatorTest, RefusalsDoNotSelectHalfOfALongHorizon) {
  DelayEstimator estimator(100ms, 3s);
  estimator.handle_refusal();
  estimator.handle_refusal();
  EXPECT_EQ(estimator.choose_delay(0ms, 100ms), 500ms);
  estimator.set_expected_hold_time(700ms);
  EXPECT_EQ(estimator.choose_delay(0ms, 100ms), 700ms);
}

TEST(DelayEstimatorTest, UsesANarrowerMarginInFallback) {
  DelayEstimator estimator(100ms, 1s);
  for (std::size_t count = 0; count < SampleWindow::kCapacity; ++count) {
    estimator.add_turnaround(200ms);
  }
  EXPECT_NEAR(to_milliseconds(estimator.choose_delay(800ms, 100ms)), 245, 0.01);
  EXPECT_NEAR(to_milliseconds(estimator.choose_delay(0ms, 100ms)), 220, 0.01);
  estimator.set_expected_hold_time(230ms);
  EXPECT_EQ(estimator.choose_delay(0ms, 100ms), 230ms);
}

TEST(DelayEstimatorTest, IgnoresRepliesThatWaitedThroughAPause) {
  DelayEstimator estimator(100ms, 500ms);
  estimator.add_round_trip(10ms);
  estimator.add_round_trip(10ms);
  for (int count = 0; count < 3; ++count) {
    estimator.add_round_trip(3s);
    estimator.add_turnaround(3s);
  }
  EXPECT_EQ(estimator.get_round_trip(), 10ms);
  EXPECT_EQ(estimator.get_delay(), 100ms);
}

TEST(DelayEstimatorTest, OneFastReplyEndsTheEffectOfASlowLinkOnFallback) {
  DelayEstimator estimator(100ms, 1s);
  for (const Duration round_trip : {800ms, 800ms, 800ms, 10ms}) {
    estimator.add_round_trip(round_trip);
    estimator.add_turnaround(round_trip + 5ms);
  }
  EXPECT_EQ(estimator.choose_delay(0ms, 100ms), 150ms);
  EXPECT_EQ(estimator.choose_round_trip(150ms), 10ms);
  EXPECT_EQ(estimator.get_overdue_timeout(), 150ms);
}

TEST(DelayEstimatorTest, ReportsALongRoundTripToANewOwner) {
  DelayEstimator estimator(100ms, 500ms);
  for (const Duration round_trip : {210ms, 205ms, 210ms}) {
    estimator.add_round_trip(round_trip);
    estimator.handle_missed_deadline(250ms);
  }
  estimator.handle_owner_change();
  EXPECT_EQ(estimator.choose_round_trip(250ms), 205ms);
}

TEST(DelayEstimatorTest, ForgetsOverloadWithinTenSeconds) {
  DelayEstimator estimator(100ms, 800ms);
  for (int count = 0; count < 20; ++count) {
    estimator.handle_missed_deadline(estimator.get_delay());
  }
  EXPECT_EQ(estimator.get_delay(), 400ms);
  for (int count = 0; count < 100; ++count) {
    estimator.add_turnaround(50ms);
  }
  EXPECT_LT(estimator.get_delay(), 90ms);
}

TEST(DelayEstimatorTest, ForgetsAStallAfterSixTimelyChunks) {
  DelayEstimator estimator(100ms, 800ms);
  for (int count = 0; count < 8; ++count) {
    estimator.add_turnaround(350ms);
    estimator.handle_missed_deadline(estimator.get_delay());
  }
  for (int count = 0; count < 6; ++count) {
    EXPECT_EQ(estimator.get_delay(), 400ms);
    estimator.add_turnaround(50ms);
  }
  EXPECT_LT(estimator.get_delay(), 150ms);
}

TEST(DelayEstimatorTest, UsesTheLongestDelayInFallbackOnlyAfterTwoRefusals) {
  DelayEstimator estimator(100ms, 800ms);
  estimator.handle_missed_deadline(100ms);
  EXPECT_EQ(estimator.choose_delay(0ms, 100ms), 115ms);
  estimator.handle_missed_deadline(115ms);
  EXPECT_EQ(estimator.choose_delay(0ms, 100ms), 400ms);
}

}  // namespace
}  // namespace fleetbrain

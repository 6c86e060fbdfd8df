#include "robot/delay_estimator.h"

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

}  // namespace
}  // namespace fleetbrain

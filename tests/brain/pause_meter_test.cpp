#include "brain/pause_meter.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

constexpr BrainTime kStartTime{100s};

TEST(PauseMeterTest, MeasuresRepeatedPausesAndForgetsThemSlowly) {
  PauseMeter meter;
  BrainTime now = kStartTime;
  for (; now < kStartTime + 60s; now += 500ms) {
    meter.record_pause(now, 50ms);
  }
  EXPECT_NEAR(meter.get_stall_fraction(now), 0.1, 0.005);
  EXPECT_NEAR(meter.get_stall_fraction(now + 30s), 0.05, 0.005);
}

TEST(PauseMeterTest, OneLongPauseCountsLittle) {
  PauseMeter meter;
  meter.record_pause(kStartTime, 1min);
  EXPECT_LT(meter.get_stall_fraction(kStartTime), 0.01);
}

TEST(PauseMeterTest, AddsDeadlinesOnlyAfterARecentPause) {
  PauseMeter meter;
  EXPECT_EQ(meter.get_next_deadline(BrainTime{}), BrainTime::max());
  meter.record_pause(kStartTime, 50ms);
  EXPECT_LT(meter.get_next_deadline(kStartTime + 1s), kStartTime + 1s + kPauseThreshold);
  EXPECT_EQ(meter.get_next_deadline(kStartTime + 1min), BrainTime::max());
}

}  // namespace
}  // namespace fleetbrain

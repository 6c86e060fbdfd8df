#include "brain/scheduler/slowdown_meter.h"

#include <gtest/gtest.h>

#include <cmath>

namespace fleetbrain {
namespace {

std::optional<SlowdownMeter> create_meter_after(int batch_count) {
  CostModel reference;
  for (int index = 0; index < batch_count; ++index) {
    reference.record_batch(1, 10ms);
  }
  return SlowdownMeter::create_meter(reference);
}

TEST(SlowdownMeterTest, NeedsAMeasuredReference) { EXPECT_FALSE(create_meter_after(2)); }

TEST(SlowdownMeterTest, StallsAreNoSlowdown) {
  SlowdownMeter meter = *create_meter_after(300);
  for (int index = 0; index < 50; ++index) {
    const Duration batch_time = index % 7 < 3 ? 200ms : 10ms;
    EXPECT_LE(meter.record_batch(1, batch_time).value_or(0), 0) << index;
  }
}

TEST(SlowdownMeterTest, MeasuresALastingSlowdown) {
  SlowdownMeter meter = *create_meter_after(300);
  std::optional<double> log_slowdown;
  for (int index = 0; index < 7; ++index) {
    log_slowdown = meter.record_batch(1, 15ms);
  }
  EXPECT_NEAR(std::exp(log_slowdown.value_or(0)), 1.5, 0.03);
}

}  // namespace
}  // namespace fleetbrain

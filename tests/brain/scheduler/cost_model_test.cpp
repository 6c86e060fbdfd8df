#include "brain/scheduler/cost_model.h"

#include <gtest/gtest.h>

#include "support/common/random.h"

namespace fleetbrain {
namespace {

void record_batches(CostModel& model, int count, double factor) {
  Random random(1);
  for (int index = 0; index < count; ++index) {
    const std::size_t size = 2 + random.draw_index(4);
    const double noise = 1 + 0.1 * random.draw_normal();
    model.record_batch(size, scale_duration(31ms + 11ms * size, factor * noise));
  }
}

TEST(CostModelTest, ExtrapolatesToUnseenBatchSize) {
  CostModel model;
  record_batches(model, 500, 1);
  EXPECT_NEAR(to_milliseconds(model.predict_time(8)), 119, 5);
}

TEST(CostModelTest, IgnoresOneStall) {
  CostModel model;
  record_batches(model, 500, 1);
  model.record_batch(4, 5s);
  EXPECT_NEAR(to_milliseconds(model.predict_time(4)), 75, 4);
}

TEST(CostModelTest, ForgetsStallsOnlyAfterSeveralOfTheirGaps) {
  CostModel model;
  for (int index = 1; index <= 3000; ++index) {
    model.record_batch(1, index > 500 && index % 20 == 0 ? 112ms : 12ms);
  }
  for (int index = 1; index <= 65; ++index) {
    // The host's noise is no stall.
    model.record_batch(1, index == 30 ? 20ms : 12ms);
    if (index == 50) {
      EXPECT_GT(model.predict_mean_time(1), 15ms);
    }
  }
  EXPECT_LT(model.predict_mean_time(1), 13ms);
  model.record_batch(1, 112ms);
  EXPECT_GT(model.predict_mean_time(1), 15ms);
}

TEST(CostModelTest, ProvenThroughputIncludesTimeThatTheFitTakesForAStall) {
  CostModel model;
  for (int index = 0; index < 300; ++index) {
    model.record_batch(1, 20ms);
  }
  for (int index = 0; index < 30; ++index) {
    const std::size_t size = index % 5 == 0 ? 2 + index % 2 : 1;
    model.record_batch(size, 20ms * size);
    EXPECT_LT(model.compute_proven_throughput_hz(), 52) << index;
  }
}

TEST(CostModelTest, DoesNotOvershootAShiftAfterFewSamples) {
  CostModel model;
  for (int index = 0; index < 8; ++index) {
    model.record_batch(1, index < 4 ? 27ms : 135ms);
  }
  EXPECT_NEAR(to_milliseconds(model.predict_time(1)), 135, 5);
  EXPECT_LT(model.predict_upper_time(1, 1), 165ms);
}

TEST(CostModelTest, FollowsShiftWithinFourBatches) {
  for (const double factor : {0.25, 4.0}) {
    CostModel model;
    record_batches(model, 500, 1);
    record_batches(model, 4, factor);
    EXPECT_NEAR(to_milliseconds(model.predict_time(4)) / factor, 75, 15) << factor;
  }
}

}  // namespace
}  // namespace fleetbrain

#include "brain/scheduler/canary_monitor.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

// Each version runs 10,000 batches.
bool stalls_too_often(int old_stall_count, int new_stall_count) {
  CanaryMonitor monitor;
  const auto run_batches = [&](int stall_count) {
    for (int index = 0; index < 10'000; ++index) {
      FinishedBatch batch;
      batch.verdict = index < stall_count ? BatchVerdict::kUnusablySlow : BatchVerdict::kTimely;
      monitor.record_batch(batch, {}, {}, /*has_usable_chunk=*/true);
    }
  };
  run_batches(old_stall_count);
  monitor.start_version({}, 100ms);
  run_batches(new_stall_count);
  return monitor.stalls_too_often();
}

TEST(CanaryMonitorTest, JudgesStallsByThoseOfThePreviousVersion) {
  EXPECT_FALSE(stalls_too_often(0, 3));
  EXPECT_TRUE(stalls_too_often(0, 10));
  EXPECT_FALSE(stalls_too_often(30, 50));
  EXPECT_TRUE(stalls_too_often(30, 200));
}

}  // namespace
}  // namespace fleetbrain

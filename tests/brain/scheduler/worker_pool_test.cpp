#include "brain/scheduler/worker_pool.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

std::size_t measure_max_batch_size(Duration batch_base, Duration per_robot,
                                   std::size_t batch_count = 100) {
  ClusterConfig config;
  config.control.horizon = 800ms;
  config.policy.max_batch = 8;
  WorkerPool workers(1);
  workers.update_config(config);
  workers.mark_ready({}, 0);
  BrainTime now;
  for (std::size_t index = 0; index < batch_count; ++index) {
    const std::size_t size = 1 + index % 2;
    workers.start_batch(now, 0, size, {});
    now += batch_base + per_robot * static_cast<int>(size);
    workers.finish_batch(now, 0, BatchOutcome::kComputed);
  }
  return workers.get_max_batch_size();
}

TEST(WorkerPoolTest, ASlowPolicyStillBatchesIfItsTimeIsMostlyFixed) {
  EXPECT_EQ(measure_max_batch_size(170ms, 14ms), 8);
  // The coverage is 1.5 batch times less than the horizon, and size 5 covers the most robots.
  EXPECT_EQ(measure_max_batch_size(170ms, 28ms), 5);
  EXPECT_EQ(measure_max_batch_size(14ms, 170ms), 1);
}

TEST(WorkerPoolTest, AllowsLargeBatchesUntilTheirTimeIsKnown) {
  EXPECT_EQ(measure_max_batch_size(170ms, 14ms, /*batch_count=*/1), 8);
}

TEST(WorkerPoolTest, TheStagedWorkerPrecedesOtherIdleOnes) {
  WorkerPool workers(3);
  workers.update_config({});
  for (const std::size_t index : {0, 1, 2}) {
    workers.mark_ready({}, index);
  }
  workers.set_staged_worker(2);
  EXPECT_EQ(workers.find_idle_worker(), 2);
  EXPECT_EQ(workers.sort_workers_by_free_time(), (std::vector<std::size_t>{2, 0, 1}));
  workers.start_batch({}, 2, 1, {});
  EXPECT_EQ(workers.find_idle_worker(), 0);
}

TEST(StallTest, LateBatchAfterAnOverdueOneContinuesTheStall) {
  WorkerPool workers(1);
  workers.update_config({});
  BrainTime now{100s};
  workers.mark_ready(now, 0);
  const auto run_batch = [&](Duration duration) {
    workers.start_batch(now, 0, 1, {RequestContext{}});
    const bool is_stalled_early = workers.is_stalled(now + 50ms);
    workers.finish_batch(now += duration, 0, BatchOutcome::kComputed);
    return is_stalled_early;
  };
  for (int count = 0; count < 20; ++count) {
    run_batch(20ms);
  }
  EXPECT_FALSE(run_batch(500ms));
  EXPECT_TRUE(run_batch(60ms));
  EXPECT_FALSE(run_batch(60ms));
}

}  // namespace
}  // namespace fleetbrain

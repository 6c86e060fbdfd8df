// How evenly a brain with spare capacity spreads requests over time and over its workers.

#include <gmock/gmock.h>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

// Three workers keep up with the 19 robots in batches of three.
class FreshnessTest : public testing::Test, public BrainHarness {
 protected:
  FreshnessTest() : BrainHarness(/*worker_count=*/3) {
    batch_base = 14ms;
    per_robot = 10ms;
    start_robots(19);
    run_for(10s);
    reset_counts();
    batch_sizes.clear();
  }
};

TEST_F(FreshnessTest, RobotsThatStartTogetherGetEvenPhasesAtTheNominalRate) {
  run_for(5s);
  std::vector<BrainTime> times;
  for (const Robot& robot : robots) {
    EXPECT_NEAR(robot.chunk_count, 50, 1);
    times.push_back(robot.request_times.back());
  }
  std::ranges::sort(times);
  for (std::size_t index = 1; index < times.size(); ++index) {
    EXPECT_NEAR(to_milliseconds(times[index] - times[index - 1]), 100.0 / 19, 1.5);
  }
}

TEST_F(FreshnessTest, WorkersShareABurstOfRequests) {
  for (std::size_t index = 0; index < 7; ++index) {
    robots[index].next_request_time = now + 100ms;
  }
  run_for(2s);
  EXPECT_LE(std::ranges::max(batch_sizes), 4);
  for (const Robot& robot : robots) {
    EXPECT_EQ(robot.uncovered_time, 0ns);
  }
}

TEST(SaturatedWorkersTest, EightWorkersKeepASmallerReserveThanOne) {
  BrainHarness harness(/*worker_count=*/8);
  harness.batch_base = 14ms;
  harness.per_robot = 10ms;
  harness.start_robots(75);
  harness.run_for(10s);
  const BrainStatus status = harness.core->get_status(harness.now);
  EXPECT_NEAR(75 * status.rate_hz / status.capacity_hz, 0.988, 0.003);
}

}  // namespace
}  // namespace fleetbrain

// A brain either keeps a robot covered, or sheds it.

#include <gtest/gtest.h>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

class CoverageTest : public testing::Test, public BrainHarness {
 protected:
  CoverageTest() { has_fixed_start = false; }

  // Returns the number of served robots.
  int expect_covered_or_shed() {
    run_for(10s);
    reset_counts();
    run_for(20s);
    int served_count = 0;
    for (const Robot& robot : robots) {
      EXPECT_EQ(robot.uncovered_time, 0s) << robot.identity.robot_id.value;
      EXPECT_TRUE(robot.chunk_count == 0 || robot.go_local_count == 0);
      served_count += robot.chunk_count > 0 ? 1 : 0;
    }
    EXPECT_EQ(core->get_status(now).shed_robot_count, robots.size() - served_count);
    return served_count;
  }
  void start_layouts(std::uint32_t layout_count, int robots_per_layout) {
    for (std::uint32_t index = 0; index < layout_count * robots_per_layout; ++index) {
      start_robots(1);
      robots.back().tensor_size = 1 + index % layout_count;
    }
  }
};

TEST_F(CoverageTest, ShedsTheSmallestLayoutUntilItsBatchFits) {
  batch_base = 200ms;
  start_robots(6);
  robots[0].tensor_size = 2;
  EXPECT_EQ(expect_covered_or_shed(), 5);
  EXPECT_EQ(robots[0].chunk_count, 0);
  robots[0].tensor_size = 0;
  EXPECT_EQ(expect_covered_or_shed(), 6);
}

TEST_F(CoverageTest, LayoutOfARobotWithATaskPrecedesALargerIdleOne) {
  batch_base = 220ms;
  start_fleet(4, proto::ACTIVITY_IDLE);
  run_for(3s);
  robots[3].activity = proto::ACTIVITY_ACTIVE;
  robots[3].has_task = true;
  robots[3].tensor_size = 2;
  EXPECT_EQ(expect_covered_or_shed(), 1);
  EXPECT_GT(robots[3].chunk_count, 0);
}

TEST_F(CoverageTest, LayoutOfARefusedRobotExcludesNoOther) {
  batch_base = 220ms;
  start_robots(1);
  robots[0].tensor_size = 2;
  robots[0].effect = InputEffect::kRefuse;
  run_for(3s);
  start_robots(1);
  run_for(10s);
  reset_counts();
  run_for(5s);
  EXPECT_GT(robots[1].chunk_count, 10);
  EXPECT_EQ(robots[1].go_local_count, 0);
}

TEST_F(CoverageTest, ServesAsManyLayoutsAsFitHalfOfTheHorizon) {
  batch_base = 100ms;
  start_layouts(8, 1);
  EXPECT_EQ(expect_covered_or_shed(), 3);
  batch_base = 20ms;
  EXPECT_EQ(expect_covered_or_shed(), 8);
}

TEST_F(CoverageTest, ServesThreeLayoutsOfAFastPolicy) {
  start_layouts(3, 10);
  EXPECT_EQ(expect_covered_or_shed(), 30);
}

TEST_F(CoverageTest, ShedsRobotsWhoseShortChunksWouldExpire) {
  batch_base = 31ms;
  per_robot = 11ms;
  short_chunk_duration = 300ms;
  update_config({.min_rate_hz = 2.5}, /*max_batch=*/8);
  start_robots(22);
  EXPECT_GE(expect_covered_or_shed(), 11);
  EXPECT_GT(core->get_status(now).min_rate_hz, 1 / 0.3);
  const Robot& robot = *std::ranges::max_element(robots, {}, &Robot::chunk_count);
  EXPECT_LT(robot.replies.back().chunk().schedule().max_active_period_ms(), 300);
}

TEST_F(CoverageTest, SlowWorkerWaitsForARobotThatLosesItsInvitations) {
  batch_base = 300ms;
  per_robot = 0ms;
  start_robots(4);
  robots[0].receives_invitations = false;
  EXPECT_EQ(expect_covered_or_shed(), 4);
}

TEST_F(CoverageTest, SlowWorkersSpliceTimeAllowsForAnOverrun) {
  batch_base = 300ms;
  per_robot = 0ms;
  start_robots(4);
  run_for(10s);
  EXPECT_GT(newest_input.delay, 400ms);
  EXPECT_LT(newest_input.delay, 500ms);
}

TEST_F(CoverageTest, UnmeasuredPolicyGetsTheRobotsWholeCoverage) {
  batch_base = 300ms;
  Robot& robot = add_robot();
  robot.coverage_end = now + 350ms;
  send_message(robot, make_request(robot));
  run_for(310ms);
  EXPECT_EQ(newest_input.delay, 350ms);
  EXPECT_EQ(robot.chunk_count, 1);
}

TEST_F(CoverageTest, ProvenCapacityIsThatOfTheBatchSizesThatHaveRun) {
  batch_base = 0ms;
  per_robot = 20ms;
  start_robots(1);
  run_for(3s);
  EXPECT_NEAR(core->get_status(now).proven_capacity_hz, 50, 1);
  EXPECT_GT(core->get_status(now).capacity_hz, 100);
}

}  // namespace
}  // namespace fleetbrain

// A brain either keeps a robot covered, or sheds it.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <ranges>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

class CoverageTest : public testing::Test, public BrainHarness {
 protected:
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
  [[nodiscard]] proto::LoadReport get_load_report() const {
    for (const auto& [request_id, request] : std::views::reverse(ledger_requests)) {
      if (request.site_id() == 0) {
        return request.load_report();
      }
    }
    return {};
  }
  // Robot 3 has a layout of its own, which does not fit beside that of the others.
  void start_conflicting_layouts() {
    batch_base = 220ms;
    start_fleet(4, proto::ACTIVITY_ACTIVE);
    robots[3].tensor_size = 2;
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

TEST_F(CoverageTest, ExcludedLayoutIsReportedAndDoesNotDisturbARunningTask) {
  start_conflicting_layouts();
  robots[0].has_task = true;
  run_for(5s);
  ASSERT_EQ(get_load_report().excluded_robot_ids_size(), 1);
  EXPECT_EQ(get_load_report().excluded_robot_ids(0), robots[3].identity.robot_id.value);
  reset_counts();
  run_for(5s);
  EXPECT_EQ(robots[0].go_local_count, 0);
  EXPECT_EQ(robots[3].chunk_count, 0);
}

TEST_F(CoverageTest, HeldRobotIsReportedWithTheLayoutOfItsNewestTask) {
  update_config({}, /*max_batch=*/8, IdleMode::kHold);
  start_conflicting_layouts();
  robots[3].has_task = true;
  run_for(5s);
  robots[0].has_task = true;
  robots[3].has_task = false;
  robots[3].activity = proto::ACTIVITY_IDLE;
  run_for(5s);
  ASSERT_EQ(core->get_status(now).held_robot_count, 1);
  EXPECT_EQ(core->get_status(now).shed_robot_count, 0);
  EXPECT_EQ(get_load_report().excluded_robot_ids_size(), 1);

  // A restarted program can send other tensors.
  robots[3].boot_count = BootCount{4};
  robots[3].tensor_size = 0;
  run_for(5s);
  ASSERT_EQ(core->get_status(now).held_robot_count, 1);
  EXPECT_EQ(get_load_report().excluded_robot_ids_size(), 0);
}

TEST_F(CoverageTest, OffersNoCapacityToARobotWhoseLayoutItWouldExcludeAgain) {
  start_conflicting_layouts();
  run_for(5s);
  robots[3].is_running = false;
  run_for(5s);
  ASSERT_EQ(core->get_status(now).shed_robot_count, 0);
  proto::Probe probe;
  probe.set_owner_load(2);
  EXPECT_FALSE(send_probe(robots[3], probe).has_capacity());
  batch_base = 50ms;
  run_for(5s);
  EXPECT_TRUE(send_probe(robots[3], probe).has_capacity());
}

TEST_F(CoverageTest, LayoutThatBarelyFitsReturnsAfterASlowdown) {
  batch_base = 186ms;
  per_robot = 0ms;
  start_robots(4);
  run_for(20s);
  robots[2].tensor_size = robots[3].tensor_size = 2;
  run_for(10s);
  ASSERT_EQ(core->get_status(now).shed_robot_count, 0);
  batch_base = 270ms;
  run_for(3s);
  ASSERT_EQ(core->get_status(now).shed_robot_count, 2);
  batch_base = 186ms;
  run_for(2s);
  EXPECT_EQ(core->get_status(now).shed_robot_count, 0);
  EXPECT_EQ(expect_covered_or_shed(), 4);
}

TEST_F(CoverageTest, RobotThatHasMissedItsLayoutsBatchRegainsItsCoverage) {
  batch_base = 186ms;
  per_robot = 0ms;
  start_robots(4);
  run_for(20s);
  robots[2].tensor_size = robots[3].tensor_size = 2;
  for (Duration outage = 200ms; outage < 1s; outage += 70ms) {
    robots[0].receives_invitations = false;
    run_for(outage);
    robots[0].receives_invitations = true;
    run_for(2s);
    reset_counts();
    run_for(2s);
    EXPECT_EQ(robots[0].uncovered_time, 0s) << outage / 1ms;
  }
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

TEST_F(CoverageTest, SilentRobotKeepsItsTaskSlotForAHorizon) {
  start_robots(1);
  robots[0].has_task = true;
  run_for(1s);
  robots[0].is_running = false;
  run_for(550ms);
  EXPECT_EQ(core->get_status(now).robot_count, 0);
  EXPECT_EQ(core->get_status(now).task_robot_count, 1);
  send_message(robots[0], make_request(robots[0]));
  EXPECT_EQ(core->get_status(now).task_robot_count, 1);
  run_for(1s);
  EXPECT_EQ(core->get_status(now).task_robot_count, 0);
}

TEST_F(CoverageTest, MinRateIsAFloorWheneverAllRobotsFitAtIt) {
  batch_base = 80ms;
  per_robot = 4ms;
  update_config({.rate_hz = 20, .min_rate_hz = 8}, /*max_batch=*/32);
  // A batch of 10 takes 120 ms of the period's 125, and one of max_batch 208 ms.
  for (int count = 1; count <= 9; ++count) {
    start_robots(1);
    run_for(5s);
    reset_counts();
    run_for(10s);
    EXPECT_GE(std::ranges::min_element(robots, {}, &Robot::chunk_count)->chunk_count, 80) << count;
  }
}

class CoverageKnownIssueTest : public CoverageTest {};

// See journal/bugs/0.4.0/bug_drain_stops_slow_policy_arm.md.
TEST_F(CoverageKnownIssueTest, MoveToACalibratingBrainStopsTheArm) {
  batch_base = 300ms;
  start_robots(1);
  run_for(3s);
  robots[0].is_running = false;
  run_for(3s);
  for (const std::size_t batch_count = batch_sizes.size(); batch_sizes.size() == batch_count;) {
    run_for(10ms);
  }
  Robot& robot = add_robot();
  robot.coverage_end = now + 450ms;
  send_message(robot, make_request(robot));
  run_for(700ms);
  ASSERT_EQ(robot.chunk_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(robot.uncovered_time, 0s) << "stopped", "stopped");
}

}  // namespace
}  // namespace fleetbrain

#include <gtest/gtest.h>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

// A full batch takes 87 ms, and the batch times allow at most 52 robots.
class InvitationTest : public testing::Test, public BrainHarness {
 protected:
  InvitationTest() {
    batch_base = 31ms;
    per_robot = 11250us;
    update_config({.min_rate_hz = 1.05, .horizon = 1s}, /*max_batch=*/5);
  }

  void start_fleet(int count, proto::Activity activity) {
    start_robots(count);
    for (Robot& robot : robots) {
      robot.activity = activity;
    }
    run_for(8s);
    reset_counts();
  }
  void TearDown() override {
    for (const Robot& robot : robots) {
      EXPECT_GT(robot.coverage_end, now);
      EXPECT_EQ(robot.uncovered_time, 0s);
      EXPECT_EQ(robot.late_chunk_count, 0);
    }
  }
};

// Evenly spaced requests would be held for up to two batches.
TEST_F(InvitationTest, AlignsRequestsToBatches) {
  start_fleet(10, proto::ACTIVITY_ACTIVE);
  run_for(10s);
  for (const Robot& robot : robots) {
    EXPECT_GE(robot.chunk_count, 53);
    EXPECT_NEAR(robot.invitation_count, robot.chunk_count, 1);
    EXPECT_LT(robot.max_hold_time, 95ms);
  }
}

TEST_F(InvitationTest, RobotThatLosesEveryInvitationStaysCovered) {
  start_fleet(30, proto::ACTIVITY_ACTIVE);
  robots[0].receives_invitations = false;
  run_for(10s);
  EXPECT_GT(robots[0].invitation_count, 0);
  EXPECT_GE(robots[0].chunk_count, robots[1].chunk_count * 3 / 4);
}

TEST_F(InvitationTest, DoesNotInviteLinkLimitedRobots) {
  start_robots(2);
  robots[1].min_period = 400ms;
  start_fleet(8, proto::ACTIVITY_ACTIVE);
  run_for(10s);
  EXPECT_GT(robots[0].invitation_count, 0);
  EXPECT_GE(robots[0].chunk_count, 50);
  EXPECT_EQ(robots[1].invitation_count, 0);
  EXPECT_NEAR(robots[1].chunk_count, 25, 1);
}

TEST_F(InvitationTest, ShortBatchesNeedNoInvitation) {
  batch_base = 8ms;
  per_robot = 2ms;
  start_fleet(20, proto::ACTIVITY_ACTIVE);
  run_for(2s);
  EXPECT_EQ(std::ranges::count(robots, 0, &Robot::invitation_count), robots.size());
}

class SaturatedDemandTest : public InvitationTest, public testing::WithParamInterface<int> {};

TEST_P(SaturatedDemandTest, CoversEveryRobot) {
  start_fleet(GetParam(), proto::ACTIVITY_IDLE);
  run_for(10s);
  EXPECT_EQ(core->get_status(now).shed_robot_count, 0);
}

INSTANTIATE_TEST_SUITE_P(RobotCounts, SaturatedDemandTest, testing::Range(36, 51));

TEST(RenewalTest, RequestThatHasAgedForABatchIsReplacedBeforeItRuns) {
  BrainHarness brain;
  brain.batch_base = 1300ms;
  brain.update_config({.horizon = 4s}, /*max_batch=*/8);
  brain.start_robots(2);
  brain.run_for(20s);
  for (const std::size_t count = brain.batch_sizes.size(); brain.batch_sizes.size() == count;) {
    brain.run_for(1ms);
  }
  brain.run_for(10ms);
  brain.reset_counts();
  BrainHarness::Robot& robot = brain.robots[0];
  brain.send_message(robot, brain.make_request(robot));
  robot.invited_time = BrainTime::max();
  robot.next_request_time = brain.now + 3s;
  brain.run_for(2700ms);
  EXPECT_EQ(robot.chunk_count, 2);
  EXPECT_LT(robot.max_hold_time, 1500ms);
}

}  // namespace
}  // namespace fleetbrain

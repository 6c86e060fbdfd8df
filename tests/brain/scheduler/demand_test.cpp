#include <gtest/gtest.h>

#include "brain/brain_harness.h"

// Unless a test changes it, the harness's policy computes 333 chunks a second.
namespace fleetbrain {
namespace {

class DemandTest : public testing::Test, public BrainHarness {
 protected:
  BrainStatus measure_steady_state() {
    run_for(8s);
    reset_counts();
    run_for(10s);
    return core->get_status(now);
  }
  void activate_robot(Robot& robot) {
    robot.activity = proto::ACTIVITY_ACTIVE;
    robot.next_request_time = now;
  }
  void expect_full_coverage() const {
    for (const Robot& robot : robots) {
      EXPECT_GT(robot.coverage_end, now);
      EXPECT_EQ(robot.uncovered_time, 0s);
    }
  }
};

TEST_F(DemandTest, IdleRobotsKeepTheirRateWhileCapacityAllows) {
  update_config({.idle_rate_hz = 4}, /*max_batch=*/8);
  start_fleet(10, proto::ACTIVITY_ACTIVE);
  start_fleet(30, proto::ACTIVITY_IDLE);
  EXPECT_EQ(measure_steady_state().degradation, proto::DEGRADATION_NONE);
  EXPECT_NEAR(robots.front().chunk_count, 100, 1);
  EXPECT_NEAR(robots.back().chunk_count, 40, 1);
}

TEST_F(DemandTest, LowersIdleRateFirst) {
  start_fleet(16, proto::ACTIVITY_ACTIVE);
  start_fleet(50, proto::ACTIVITY_IDLE);
  const BrainStatus status = measure_steady_state();
  EXPECT_EQ(status.degradation, proto::DEGRADATION_IDLE_RATE);
  EXPECT_EQ(status.active_robot_count, 16);
  EXPECT_NEAR(status.demand_hz, 160 + 50 * status.min_idle_rate_hz, 0.01);
  EXPECT_NEAR(robots.front().chunk_count, 100, 1);
  EXPECT_NEAR(robots.back().chunk_count, 29, 4);
  expect_full_coverage();
}

TEST_F(DemandTest, LowersActiveRateOnlyAtMinimumIdleRate) {
  update_config({.min_idle_rate_hz = 2}, /*max_batch=*/8);
  start_fleet(25, proto::ACTIVITY_ACTIVE);
  start_fleet(75, proto::ACTIVITY_IDLE);
  EXPECT_EQ(measure_steady_state().degradation, proto::DEGRADATION_ACTIVE_RATE);
  EXPECT_NEAR(robots.front().chunk_count, 68, 3);
  EXPECT_NEAR(robots.back().chunk_count, 20, 1);
  expect_full_coverage();
}

TEST_F(DemandTest, ServesShedRobotAsSoonAsItBecomesActive) {
  start_fleet(45, proto::ACTIVITY_ACTIVE);
  start_fleet(155, proto::ACTIVITY_IDLE);
  EXPECT_EQ(measure_steady_state().degradation, proto::DEGRADATION_SHEDDING);
  const auto robot = std::ranges::find(robots, 0, &Robot::chunk_count);
  ASSERT_NE(robot, robots.end());
  EXPECT_EQ(robot->activity, proto::ACTIVITY_IDLE);
  activate_robot(*robot);
  run_for(kDelay);
  EXPECT_EQ(robot->chunk_count, 1);
}

TEST_F(DemandTest, ShedsRobotsWithTasksLast) {
  start_fleet(90, proto::ACTIVITY_ACTIVE);
  run_for(3s);
  for (std::size_t index = 0; index < robots.size(); index += 2) {
    robots[index].has_task = true;
  }
  EXPECT_EQ(measure_steady_state().degradation, proto::DEGRADATION_ACTIVE_SHEDDING);
  for (const Robot& robot : robots) {
    EXPECT_GE(robot.chunk_count, robot.has_task ? 48 : 0);
  }
}

TEST_F(DemandTest, CoversEveryRobotThroughWaveOfActivations) {
  start_fleet(66, proto::ACTIVITY_IDLE);
  measure_steady_state();
  for (std::size_t index = 0; index < 55; ++index) {
    activate_robot(robots[index]);
    run_for(5ms);
  }
  run_for(3s);
  expect_full_coverage();
}

TEST_F(DemandTest, GivesCapacityOfLinkLimitedRobotsToTheOthers) {
  start_fleet(45, proto::ACTIVITY_ACTIVE);
  for (std::size_t index = 0; index < 30; ++index) {
    robots[index].min_period = 250ms;
    robots[index].next_request_time += 8ms * index;
  }
  EXPECT_EQ(measure_steady_state().degradation, proto::DEGRADATION_NONE);
  EXPECT_NEAR(robots.front().chunk_count, 40, 1);
  EXPECT_NEAR(robots.back().chunk_count, 100, 1);
}

TEST_F(DemandTest, AvoidsBatchesJustAbovePaddedSize) {
  padding_size = 4;
  update_config({}, /*max_batch=*/5);
  start_fleet(30, proto::ACTIVITY_ACTIVE);
  EXPECT_NEAR(measure_steady_state().capacity_hz, 250, 5);  // A batch of 5 gives 208 Hz.
  EXPECT_GE(robots.front().chunk_count, 77);
}

}  // namespace
}  // namespace fleetbrain

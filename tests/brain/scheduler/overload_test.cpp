#include <gtest/gtest.h>

#include <set>

#include "brain/brain_harness.h"

// The harness's policy computes 333 chunks a second: 33 robots at 10 Hz.
namespace fleetbrain {
namespace {

class OverloadTest : public testing::Test, public BrainHarness {
 protected:
  bool reserve_capacity(Robot& robot) {
    proto::Probe probe;
    probe.set_owner_load(2);
    return send_probe(robot, probe).has_capacity();
  }
  void measure_steady_state(Duration duration) {
    run_for(3s);
    reset_counts();
    run_for(duration);
  }
  int count_served_robots(SiteId site_id) const {
    return static_cast<int>(std::ranges::count_if(robots, [&](const Robot& robot) {
      return robot.identity.site_id == site_id && robot.chunk_count > 0;
    }));
  }
  void TearDown() override {
    for (const Robot& robot : robots) {
      EXPECT_EQ(robot.late_chunk_count, 0);
    }
  }
};

TEST_F(OverloadTest, SpreadsSimultaneousRobotsOverThePeriod) {
  start_robots(30);
  measure_steady_state(2s);
  for (const Robot& robot : robots) {
    EXPECT_EQ(robot.chunk_count, 20);
  }
  EXPECT_LT(core->get_status(now).hold_time_p99, 42ms);
  EXPECT_NEAR(core->get_status(now).capacity_hz, 333, 5);
}

TEST_F(OverloadTest, LowersRateAndAnnouncesDelayForTheDriverLimits) {
  core->set_driver_limits({.capacity_hz = 200, .read_delay = 1s});
  start_robots(25);
  measure_steady_state(1s);
  EXPECT_DOUBLE_EQ(core->get_status(now).capacity_hz, 200);
  EXPECT_NEAR(core->get_status(now).rate_hz, 7.7, 0.1);
  EXPECT_GT(Duration{robots[0].replies.back().chunk().schedule().expected_hold_time_ns()}, 1s);
}

TEST_F(OverloadTest, LowersRateButShedsNoRobotForProbes) {
  core->set_driver_limits({.capacity_hz = 200, .probe_rate_hz = 120});
  start_robots(25);
  measure_steady_state(1s);
  EXPECT_DOUBLE_EQ(core->get_status(now).rate_hz, 5);
  EXPECT_EQ(core->get_status(now).shed_robot_count, 0);
}

TEST_F(OverloadTest, LeavesCapacityForProbesAndRefusalsWhileItSheds) {
  core->set_driver_limits({.capacity_hz = 100, .probe_rate_hz = 30});
  start_robots(25);
  measure_steady_state(1s);
  EXPECT_EQ(core->get_status(now).shed_robot_count, 14);
}

TEST_F(OverloadTest, ShedRobotsRetryLessOftenAtTheDriverLimitAndReturnAfterIt) {
  core->set_driver_limits({.capacity_hz = 200});
  start_robots(100);
  measure_steady_state(4s);
  int reply_count = 0;
  int chunk_count = 0;
  for (const Robot& robot : robots) {
    EXPECT_LE(robot.go_local_count, 5);
    reply_count += robot.chunk_count + robot.go_local_count;
    chunk_count += robot.chunk_count;
  }
  EXPECT_LE(reply_count, 4 * 200);
  EXPECT_GE(chunk_count, 4 * 100);
  EXPECT_EQ(core->get_status(now).robot_count, 100);

  for (std::size_t index = 50; index < robots.size(); ++index) {
    robots[index].is_running = false;
  }
  core->set_driver_limits({});
  reset_counts();
  run_for(2s);
  EXPECT_EQ(count_served_robots(SiteId{0}), 50);
}

TEST_F(OverloadTest, SurgeAtTheDriverLimitDisplacesNoRobotOfEqualRank) {
  core->set_driver_limits({.capacity_hz = 200, .spare_hz = 200});
  start_robots(30);
  measure_steady_state(1s);
  start_robots(60);
  reset_counts();
  run_for(3s);
  for (std::size_t index = 0; index < 30; ++index) {
    EXPECT_EQ(robots[index].go_local_count, 0) << index;
  }
  // The first refusals spread the new robots' next requests over a second.
  std::set<std::int64_t> retry_deciseconds;
  for (std::size_t index = 30; index < robots.size(); ++index) {
    retry_deciseconds.insert(Duration{robots[index].replies.front().go_local().retry_after_ns()} /
                             100ms);
  }
  EXPECT_GE(retry_deciseconds.size(), 8);
  EXPECT_LT(*retry_deciseconds.rbegin(), 10);
}

TEST_F(OverloadTest, RobotWithATaskDisplacesOneWithoutAtTheDriverLimit) {
  core->set_driver_limits({.capacity_hz = 200});
  start_robots(60);
  measure_steady_state(1s);
  start_robots(1);
  robots.back().has_task = true;
  run_for(1s);
  EXPECT_EQ(robots.back().go_local_count, 0);
  EXPECT_GE(robots.back().chunk_count, 4);
}

TEST_F(OverloadTest, LateSiteGetsItsFractionAtTheDriverLimit) {
  core->set_driver_limits({.capacity_hz = 200, .spare_hz = 200});
  start_robots(75);
  run_for(1s);
  start_robots(25, SiteId{1});
  measure_steady_state(2s);
  EXPECT_NEAR(count_served_robots(SiteId{0}), 29, 1);
  EXPECT_NEAR(count_served_robots(SiteId{1}), 10, 1);
}

TEST_F(OverloadTest, RobotsWithTasksAreAdmittedUpToTheShedLimit) {
  core->set_driver_limits({.capacity_hz = 300, .spare_hz = 200});
  for (const int count : {50, 20}) {
    start_robots(count);
    for (Robot& robot : robots) {
      robot.has_task = true;
    }
    measure_steady_state(1s);
  }
  EXPECT_EQ(count_served_robots(SiteId{0}), 59);
}

TEST_F(OverloadTest, ServesOneRobotIfNoneFitsTheDriverLimit) {
  core->set_driver_limits({.capacity_hz = 4, .spare_hz = 200});
  start_robots(2);
  measure_steady_state(1s);
  ASSERT_EQ(count_served_robots(SiteId{0}), 1);
  robots[robots[0].chunk_count > 0 ? 0 : 1].is_running = false;
  measure_steady_state(1s);
  EXPECT_EQ(count_served_robots(SiteId{0}), 1);
}

TEST_F(OverloadTest, LowersRateEvenlyAndRestoresIt) {
  start_robots(50);
  measure_steady_state(5s);
  for (const Robot& robot : robots) {
    EXPECT_NEAR(robot.chunk_count, 32, 1);
    EXPECT_EQ(robot.go_local_count, 0);
  }
  for (std::size_t index = 25; index < robots.size(); ++index) {
    robots[index].is_running = false;
  }
  run_for(1s);
  EXPECT_DOUBLE_EQ(core->get_status(now).rate_hz, 10);
}

TEST_F(OverloadTest, ShedsStableSubsetFairlyAndKeepsRobotsWithTasks) {
  start_robots(75, SiteId{0});
  run_for(1s);
  start_robots(25, SiteId{1});
  robots[74].has_task = robots[99].has_task = true;
  measure_steady_state(10s);
  for (const Robot& robot : robots) {
    EXPECT_TRUE(robot.chunk_count == 0 || robot.go_local_count == 0);
  }
  EXPECT_NEAR(count_served_robots(SiteId{0}), 48, 2);
  EXPECT_NEAR(count_served_robots(SiteId{1}), 16, 1);
  EXPECT_GE(robots[74].chunk_count, 49);
  EXPECT_GE(robots[99].chunk_count, 49);
}

TEST_F(OverloadTest, ShedsSlightExcessOnlyAfterOneHorizon) {
  start_robots(60);
  run_for(3s);
  start_robots(12);
  run_for(400ms);
  EXPECT_EQ(core->get_status(now).shed_robot_count, 0);
  run_for(1s);
  EXPECT_NEAR(static_cast<int>(core->get_status(now).shed_robot_count), 7, 2);
}

TEST_F(OverloadTest, RotatesOnlyShedRobotsThatStateNoActivity) {
  start_robots(80);
  measure_steady_state(35s);
  EXPECT_EQ(count_served_robots(SiteId{0}), 66);
}

TEST_F(OverloadTest, FollowsPolicySlowdownAndRecovery) {
  start_robots(27);
  run_for(3s);
  batch_base *= 2;
  per_robot *= 2;
  run_for(1s);
  EXPECT_NEAR(core->get_status(now).rate_hz, 5.95, 0.4);
  batch_base /= 2;
  per_robot /= 2;
  run_for(1s);
  EXPECT_DOUBLE_EQ(core->get_status(now).rate_hz, 10);
}

TEST_F(OverloadTest, HasCapacityWhileOneMoreRobotFitsAtMinimumRate) {
  start_robots(60);
  run_for(3s);
  EXPECT_TRUE(reserve_capacity(add_robot()));
  start_robots(5);
  run_for(1s);
  EXPECT_FALSE(reserve_capacity(add_robot()));
}

TEST_F(OverloadTest, ANewRobotWhoseRequestsAreReplacedDoesNotStarve) {
  start_robots(24);
  run_for(1s);
  Robot& new_robot = add_robot();
  for (int step = 0; step < 100 && new_robot.chunk_count == 0; ++step) {
    for (Robot& robot : robots) {
      proto::UplinkMessage message = make_request(robot);
      if (&robot == &new_robot) {
        message.mutable_chunk_request()->set_delay_ns(Duration{250ms}.count());
      }
      send_message(robot, message);
    }
    run_for(10ms);
  }
  EXPECT_GT(new_robot.chunk_count, 0);
}

TEST_F(OverloadTest, RecoversFromSlowPolicyAlthoughCalibrationInputStaysSlow) {
  start_robots(1);
  run_for(2s);
  batch_base = 500ms;
  robots[0].is_running = false;
  run_for(5s);
  ASSERT_FALSE(core->get_status(now).can_serve);
  robots[0].effect = InputEffect::kSlow;
  batch_base = 8ms;
  run_for(3s);
  EXPECT_TRUE(core->get_status(now).can_serve);
}

TEST_F(OverloadTest, CalibrationLeavesASlowWorkerIdleBetweenBatches) {
  start_robots(1);
  run_for(1s);
  robots[0].is_running = false;
  batch_base = 300ms;
  batch_sizes.clear();
  run_for(6s);
  EXPECT_LE(batch_sizes.size(), 10);
  EXPECT_GE(batch_sizes.size(), 7);
}

// 64 robots fit at the minimum rate of 5 Hz.
TEST_F(OverloadTest, ReservesOfferedCapacityForOneHorizon) {
  start_robots(62);
  run_for(3s);
  EXPECT_FALSE(send_probe(add_robot()).has_capacity());
  Robot& first_robot = add_robot();
  EXPECT_TRUE(reserve_capacity(first_robot));
  EXPECT_TRUE(reserve_capacity(add_robot()));
  EXPECT_FALSE(reserve_capacity(add_robot()));
  EXPECT_TRUE(reserve_capacity(first_robot));
  run_for(ControlConfig{}.horizon - 1ms);
  EXPECT_FALSE(reserve_capacity(add_robot()));
  run_for(1ms);
  EXPECT_TRUE(reserve_capacity(add_robot()));
}

TEST_F(OverloadTest, ReloadedRateReachesTheRobots) {
  start_robots(10);
  run_for(1s);
  update_config({.rate_hz = 20}, /*max_batch=*/8);
  measure_steady_state(2s);
  for (const Robot& robot : robots) {
    EXPECT_EQ(robot.chunk_count, 40);
  }
}

}  // namespace
}  // namespace fleetbrain

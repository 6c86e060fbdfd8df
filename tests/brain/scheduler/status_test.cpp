#include <gmock/gmock.h>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

class BrainStatusTest : public testing::Test, public BrainHarness {
 protected:
  explicit BrainStatusTest(std::uint32_t worker_count = 1) : BrainHarness(worker_count) {}

  BrainStatus run_one_robot(Duration call_time, Duration horizon) {
    update_config({.horizon = horizon}, /*max_batch=*/1);
    batch_base = call_time - per_robot;
    start_fleet(1, proto::ACTIVITY_ACTIVE);
    run_for(10s);
    return core->get_status(now);
  }
};

TEST_F(BrainStatusTest, RatesAreThoseThatRobotsGet) {
  update_config({.idle_rate_hz = 4}, /*max_batch=*/8);
  start_fleet(5, proto::ACTIVITY_IDLE);
  start_fleet(2, proto::ACTIVITY_ACTIVE);
  robots.back().min_period = 200ms;
  run_for(5s);
  EXPECT_NEAR(core->get_status(now).measured_rate_hz, (10 + 5) / 2.0, 0.4);
  EXPECT_NEAR(core->get_status(now).measured_idle_rate_hz, 4, 0.4);
  batch_base = 1h;
  run_for(4s);
  EXPECT_EQ(core->get_status(now).measured_rate_hz, 0);
  EXPECT_EQ(core->get_status(now).measured_idle_rate_hz, 0);
}

TEST_F(BrainStatusTest, CountsEachRobotOnce) {
  start_fleet(90, proto::ACTIVITY_ACTIVE);
  start_fleet(10, proto::ACTIVITY_IDLE);
  run_for(8s);
  reset_counts();
  run_for(1s);
  const BrainStatus status = core->get_status(now);
  EXPECT_GT(status.shed_robot_count, 10);
  EXPECT_EQ(status.shed_robot_count, std::ranges::count(robots, 0, &Robot::chunk_count));
  EXPECT_EQ(status.active_robot_count + status.idle_robot_count + status.shed_robot_count, 100);
  EXPECT_GT(status.load, 1);
  EXPECT_EQ(status.required_horizon, 0s);
  EXPECT_EQ(status.max_rate_hz, 0);
}

TEST_F(BrainStatusTest, PolicyThatLimitsTheRateIsNoOverload) {
  const BrainStatus status = run_one_robot(150ms, /*horizon=*/500ms);
  EXPECT_LE(status.load, 1);
  EXPECT_NEAR(status.max_rate_hz, 6.4, 0.1);
  EXPECT_NEAR(status.measured_rate_hz, status.max_rate_hz, 0.7);
  EXPECT_EQ(status.required_horizon, 0s);
}

class TwoWorkerStatusTest : public BrainStatusTest {
 protected:
  TwoWorkerStatusTest() : BrainStatusTest(/*worker_count=*/2) {}
};

TEST_F(TwoWorkerStatusTest, NamesTheHorizonThatASlowPolicyNeeds) {
  const BrainStatus status = run_one_robot(260ms, /*horizon=*/500ms);
  EXPECT_TRUE(status.can_serve);
  EXPECT_LE(status.load, 1);
  EXPECT_THAT(status.required_horizon, testing::AllOf(testing::Gt(520ms), testing::Le(750ms)));
  EXPECT_THAT(status.policy_fault_description,
              testing::EndsWith("horizon_ms = " + std::to_string(status.required_horizon / 1ms)));
  update_config({.horizon = status.required_horizon}, /*max_batch=*/1);
  EXPECT_EQ(core->get_status(now).policy_fault_description, "");
}

}  // namespace
}  // namespace fleetbrain

#include <gmock/gmock.h>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

// Each worker computes 333 chunks a second.
class IdleHoldTest : public testing::Test, public BrainHarness {
 protected:
  explicit IdleHoldTest(std::uint32_t worker_count = 1) : BrainHarness(worker_count) {
    update_config({}, /*max_batch=*/8, IdleMode::kHold);
    start_fleet(kHeldCount, proto::ACTIVITY_IDLE);
    for (Robot& robot : robots) {
      robot.omits_observation = true;
    }
  }

  void expect_unusable_brain() const {
    EXPECT_FALSE(core->get_status(now).can_serve);
    EXPECT_EQ(robots.front().replies.back().chunk().schedule().handover(),
              proto::RequestSchedule::HANDOVER_REQUIRED);
  }

  static constexpr int kHeldCount = 40;
};

TEST_F(IdleHoldTest, CountsHeldRobotsAndChunksSeparately) {
  start_fleet(2, proto::ACTIVITY_ACTIVE);
  run_for(10s);
  const BrainStatus status = core->get_status(now);
  EXPECT_EQ(status.active_robot_count, 2);
  EXPECT_EQ(status.idle_robot_count, kHeldCount);
  EXPECT_EQ(status.held_robot_count, kHeldCount);
  EXPECT_EQ(status.demand_hz, 20);
  EXPECT_NEAR(static_cast<double>(status.counters.chunk_count), 200, 4);
  EXPECT_NEAR(static_cast<double>(status.counters.held_chunk_count),
              kHeldCount * robots.front().chunk_count, kHeldCount);
}

TEST_F(IdleHoldTest, HoldsARobotOnlyAfterThePolicyAcceptsItsObservation) {
  start_fleet(1, proto::ACTIVITY_IDLE);
  Robot& robot = robots.back();
  robot.effect = InputEffect::kRefuse;
  run_for(3s);
  EXPECT_EQ(robot.chunk_count, 0);
  EXPECT_EQ(robot.replies.back().go_local().detail(), "no camera");
  robot.effect.reset();
  run_for(3s);
  EXPECT_EQ(core->get_status(now).counters.chunk_count, 1);
  EXPECT_TRUE(robot.replies.back().chunk().is_hold());
}

TEST_F(IdleHoldTest, ChecksTheObservationAgainAfterARestart) {
  start_fleet(1, proto::ACTIVITY_IDLE);
  Robot& robot = robots.back();
  run_for(3s);
  ++robot.boot_count.value;
  robot.effect = InputEffect::kRefuse;
  reset_counts();
  run_for(3s);
  EXPECT_EQ(robot.chunk_count, 0);
  EXPECT_EQ(robot.replies.back().go_local().detail(), "no camera");
}

TEST_F(IdleHoldTest, HoldsNoRobotWhoseNewestInputWasRefused) {
  start_fleet(1, proto::ACTIVITY_IDLE);
  Robot& robot = robots.back();
  run_for(3s);
  robot.has_task = true;
  robot.effect = InputEffect::kRefuse;
  run_for(1s);
  robot.has_task = false;
  reset_counts();
  for (const bool omits_observation : {true, false}) {
    robot.omits_observation = omits_observation;
    run_for(3s);
    EXPECT_EQ(robot.chunk_count, 0);
  }
  robot.effect.reset();
  run_for(3s);
  EXPECT_TRUE(robot.replies.back().chunk().is_hold());
}

TEST_F(IdleHoldTest, CalibrationTakesATenthOfOneWorker) {
  batch_base = 100ms;
  run_for(11s);
  EXPECT_THAT(batch_sizes.size(), testing::AllOf(testing::Ge(8), testing::Le(11)));
}

TEST_F(IdleHoldTest, ShedsNoHeldRobot) {
  start_fleet(90, proto::ACTIVITY_ACTIVE);
  for (int step = 0; step < 100; ++step) {
    run_for(50ms);
    ASSERT_EQ(core->get_status(now).idle_robot_count, kHeldCount);
  }
  EXPECT_EQ(core->get_status(now).degradation, proto::DEGRADATION_ACTIVE_SHEDDING);
  EXPECT_EQ(robots.front().go_local_count, 0);
}

TEST_F(IdleHoldTest, HeldRobotsCountAgainstThePacketLimit) {
  core->set_driver_limits({.capacity_hz = 300});
  start_fleet(25, proto::ACTIVITY_ACTIVE);
  run_for(5s);
  const std::uint64_t request_count = core->get_counters().request_count;
  run_for(10s);
  EXPECT_LE(core->get_counters().request_count - request_count, 3000);
  const BrainStatus status = core->get_status(now);
  EXPECT_NEAR(status.capacity_hz, 300 - kHeldCount * status.measured_idle_rate_hz, 10);
  EXPECT_GT(25 * status.measured_rate_hz, 0.9 * status.capacity_hz);
}

TEST_F(IdleHoldTest, HeldRobotsHaveAShorterPeriodOnlyFarBelowThePacketLimit) {
  const auto get_period = [&] {
    run_for(2s);
    return Duration{robots.front().replies.back().chunk().schedule().period_ns()};
  };
  const Duration short_period = get_period();
  EXPECT_LE(short_period, 200ms);
  core->set_driver_limits({.capacity_hz = 450});
  EXPECT_GT(get_period(), short_period * 3 / 2);
}

TEST_F(IdleHoldTest, CostModelFollowsThePolicyWithoutRequests) {
  start_fleet(1, proto::ACTIVITY_ACTIVE);
  run_for(2s);
  robots.back().is_running = false;
  run_for(1s);
  const BrainStatus status = core->get_status(now);
  computed_robot_ids.clear();
  batch_base = 38ms;
  run_for(2s);
  EXPECT_LT(core->get_status(now).capacity_hz, status.capacity_hz / 2);
  EXPECT_EQ(core->get_status(now).counters.chunk_count, status.counters.chunk_count);
  // A held robot's input has no tensors, so it must never be the one that is replayed.
  EXPECT_THAT(computed_robot_ids, testing::Each(kHeldCount));
}

TEST_F(IdleHoldTest, BrainWithAFailedWorkerRequiresAHandover) {
  run_for(200ms);
  core->handle_worker_failure(now, 0);
  run_for(1s);
  expect_unusable_brain();
}

TEST_F(IdleHoldTest, ExampleInputShowsASlowPolicyBeforeTheFirstTask) {
  batch_base = 450ms;
  run_for(2s);
  EXPECT_EQ(core->get_status(now).counters.batch_count, 0);
  EXPECT_GT(core->get_status(now).required_horizon, 900ms);
}

class IdleHoldWorkersTest : public IdleHoldTest {
 protected:
  IdleHoldWorkersTest() : IdleHoldTest(/*worker_count=*/3) {}

  void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) override {
    batch_base = worker_index >= first_hung_index ? 1h : 8ms;
    BrainHarness::start_batch(worker_index, std::move(inputs));
  }

  std::size_t first_hung_index = 3;
};

TEST_F(IdleHoldWorkersTest, DetectsAHangBeforeTheFirstTask) {
  run_for(1s);
  ASSERT_TRUE(core->get_status(now).can_serve);
  first_hung_index = 0;
  run_for(2s);
  expect_unusable_brain();
}

TEST_F(IdleHoldWorkersTest, HoldsARobotWhoseInputCheckStalls) {
  start_fleet(1, proto::ACTIVITY_IDLE);
  run_for(100ms);
  first_hung_index = 0;
  start_fleet(1, proto::ACTIVITY_IDLE);
  run_for(400ms);
  EXPECT_GT(robots.back().chunk_count, 0);
}

TEST_F(IdleHoldWorkersTest, DetectsOneHungWorkerWithoutRequests) {
  start_fleet(1, proto::ACTIVITY_ACTIVE);
  run_for(2s);
  robots.back().is_running = false;
  const double capacity_hz = core->get_status(now).capacity_hz;
  first_hung_index = 2;
  run_for(3s);
  EXPECT_NEAR(core->get_status(now).capacity_hz / capacity_hz, 2.0 / 3, 0.02);
}

}  // namespace
}  // namespace fleetbrain

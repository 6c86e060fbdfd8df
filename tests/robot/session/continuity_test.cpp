// Failures that users of other remote-inference and robot middleware systems have reported, and
// that the robot runtime must exclude. journal/reviews/field_reports.md lists all of them with
// their tests.

#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using ContinuityTest = RobotFixture;

// The arm's velocity in each tick since `start_time`.
std::vector<double> compute_velocities(const ScriptedCluster& cluster, RobotTime start_time) {
  std::vector<double> velocities;
  for (std::size_t index = 1; index < cluster.ticks.size(); ++index) {
    const TickRecord& previous = cluster.ticks[index - 1];
    if (const TickRecord& tick = cluster.ticks[index]; tick.time >= start_time) {
      velocities.push_back((tick.arm_position - previous.arm_position) /
                           to_seconds(tick.time - previous.time));
    }
  }
  return velocities;
}

TEST_F(ContinuityTest, UnchangedObservationsAreNotFilteredUntilTheChunkRunsOut) {
  cluster.arm_goal = cluster.ticks.back().arm_position;
  cluster.run_for(2s);
  const RobotTime rest_time = cluster.get_time();
  cluster.run_for(3s);
  for (const TickRecord& tick : cluster.ticks) {
    if (tick.time >= rest_time) {
      ASSERT_NEAR(tick.arm_position, cluster.arm_goal, 1e-5);
      ASSERT_LE(tick.time - tick.observation_time, 200ms);
    }
  }
}

TEST_F(ContinuityTest, CompressedImagesCostLittleMoreThanTheirSize) {
  cluster.observation_bytes = 60'000;
  cluster.uplink_bytes = 0;
  cluster.run_for(2s);
  const std::vector<SentMessage> requests = cluster.find_messages(kRequestCase, start_time);
  EXPECT_EQ(requests.back().message.chunk_request().tensors(0).data(), std::string(60'000, 'x'));
  EXPECT_LT(cluster.uplink_bytes, requests.size() * 60'000 * 5 / 4);
}

TEST(ColdStartTest, SlowFirstCallsDoNotInflateTheDelayPermanently) {
  ScriptedCluster cluster;
  cluster.brains[0].hold_time = 190ms;
  cluster.brains[1].has_capacity = false;
  cluster.run_for(1s);
  EXPECT_GT(cluster.get_status().delay, 196ms);
  cluster.brains[0].hold_time = 30ms;
  cluster.run_for(10s);
  EXPECT_LE(cluster.get_status().delay, 100ms);
}

TEST_F(ContinuityTest, ArmNeitherStepsBackNorPausesBetweenChunks) {
  cluster.brains[1].has_capacity = false;
  for (const Duration hold_time : {5ms, 55ms, 20ms, 50ms, 1ms}) {
    cluster.brains[0].hold_time = hold_time;
    cluster.run_for(1s);
  }
  cluster.brains[0].is_silent = true;
  cluster.run_for(1s);
  for (const double velocity : compute_velocities(cluster, start_time)) {
    ASSERT_NEAR(velocity, 1, 1e-3);
  }
}

// The fixture checks the velocity and acceleration of every tick.
TEST_F(ContinuityTest, StopAfterAVelocityJumpStaysWithinTheLimits) {
  cluster.brains[0].modify_reply = [](const auto& /*request*/, auto& reply) {
    proto::Trajectory& motion = *reply.mutable_chunk()->mutable_trajectory();
    for (int index = kArmJoint; index < motion.positions_size(); index += 2) {
      motion.set_positions(index, motion.positions(index) - 5 - static_cast<float>(index));
      motion.set_velocities(index, -14.5F);
    }
  };
  cluster.run_for(1s);
  EXPECT_NEAR(compute_velocities(cluster, start_time).back(), -2, 1e-6);
  cluster.is_link_up = false;
  cluster.run_for(1s);
  EXPECT_EQ(compute_velocities(cluster, start_time).back(), 0);
}

TEST_F(ContinuityTest, RoamsAndLongDropsNeedNoNewSession) {
  for (const Duration gap : {300ms, 1200ms, 4700ms, 600'000ms}) {
    cluster.is_link_up = false;
    cluster.run_for(gap);
    EXPECT_TRUE(gap < 1s || cluster.get_status().state == SessionState::kNoReply);
    cluster.is_link_up = true;
    cluster.run_for(250ms);
    EXPECT_EQ(cluster.ticks.back().epoch, Epoch{1});
    cluster.run_for(1s);
  }
  EXPECT_TRUE(cluster.find_messages(&proto::UplinkMessage::has_boot_request, start_time).empty());
}

}  // namespace
}  // namespace fleetbrain

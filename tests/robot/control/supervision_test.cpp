// The runtime with faulty sensors, an arm that does not follow, and a loop that is not punctual.
#include <gmock/gmock.h>

#include "motion/joint_limits.h"
#include "robot/control/measurement_monitor.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
constexpr double kStep = 0.005;
constexpr double kPlannedSpeed = 1;

bool run_until_chunk(ScriptedCluster& cluster) {
  return cluster.run_until([&] { return cluster.ticks.back().source == CommandSource::kChunk; });
}

// From the positions, as a drive that takes one position per tick sees it.
double get_max_forward_speed(const ScriptedCluster& cluster) {
  double max_speed = 0;
  for (std::size_t index = 1; index < cluster.ticks.size(); ++index) {
    max_speed = std::max(
        max_speed,
        (cluster.ticks[index].arm_position - cluster.ticks[index - 1].arm_position) / kStep);
  }
  return max_speed;
}

void pause_ticks(ScriptedCluster& cluster, Duration duration) {
  cluster.runs_ticks = false;
  cluster.run_for(duration);
  cluster.runs_ticks = true;
}

void run_ticks(ScriptedCluster& cluster, std::size_t tick_count) {
  tick_count += cluster.ticks.size();
  cluster.run_until([&] { return cluster.ticks.size() == tick_count; });
}

void hold_arm(ScriptedCluster& cluster, double position) {
  cluster.measure_joints = [position](const JointTarget& state) {
    state.positions[kArmJoint] = position;
    state.velocities[kArmJoint] = 0;
  };
}

void modify_chunks(ScriptedCluster& cluster,
                   const std::function<void(proto::Trajectory&, int)>& modify_value) {
  for (ScriptedBrain& brain : cluster.brains) {
    brain.modify_reply = [modify_value](const auto&, proto::DownlinkMessage& reply) {
      proto::Trajectory& trajectory = *reply.mutable_chunk()->mutable_trajectory();
      for (int index = kArmJoint; index < trajectory.positions_size(); index += 2) {
        modify_value(trajectory, index);
      }
    };
  }
}

// Unlike RobotFixture, it lets the command jump to the measured position.
class RestartTest : public testing::Test {
 protected:
  void SetUp() override { cluster.run_for(1500ms); }
  void TearDown() override { EXPECT_EQ(cluster.tick_allocation_count, 0); }

  ScriptedCluster cluster;
};

using SupervisionTest = RobotFixture;

TEST_F(SupervisionTest, InvalidMeasurementStopsTheArmUntilItIsValid) {
  for (const double value : {kNan, std::numeric_limits<double>::infinity(), 1e300}) {
    hold_arm(cluster, value);
    run_ticks(cluster, 1);
    EXPECT_EQ(cluster.ticks.back().source, CommandSource::kFallback);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.ticks.back().arm_velocity, 0);
    EXPECT_EQ(cluster.ticks.back().stop_cause, StopCause::kInvalidMeasurement);
    EXPECT_THAT(cluster.get_status().refusal, HasSubstr("\"shoulder\" is not finite"));
    cluster.measure_joints = nullptr;
    ASSERT_TRUE(run_until_chunk(cluster));
    EXPECT_EQ(cluster.get_status().refusal, "");
    cluster.run_for(500ms);
  }
}

TEST_F(SupervisionTest, OneBadSampleVoidsNoChunk) {
  for (const double position : {kNan, 50.0}) {
    hold_arm(cluster, position);
    run_ticks(cluster, 1);
    cluster.measure_joints = nullptr;
    cluster.run_for(500ms);
  }
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 1);
}

TEST(MeasurementOffsetTest, FollowingErrorsDoNotAccumulateTheOffset) {
  for (const double offset : {0.05, -0.05}) {
    RobotOptions options = make_test_options();
    options.joints[kArmJoint].max_following_error = 0.03;
    ScriptedCluster cluster(options);
    cluster.arm_goal = 0;
    cluster.run_for(1500ms);
    cluster.measure_joints = [offset](const JointTarget& state) {
      state.positions[kArmJoint] += offset;
    };
    cluster.run_for(30s);
    EXPECT_NEAR(cluster.ticks.back().arm_position, 0, 0.11);
    cluster.measure_joints = nullptr;
    cluster.run_for(3s);
    EXPECT_NEAR(cluster.ticks.back().arm_position, 0, 1e-3);
  }
}

class SecondErrorTest : public testing::Test {
 protected:
  // The joint meets an obstacle at 1, and the command yields to it.
  void SetUp() override { ASSERT_EQ(restart_command(/*measured_position=*/1, 1.2), 1); }

  // Returns true for a following error.
  bool run_tick(double measured_position, double commanded_position) {
    const std::array<double, 1> velocity{};
    monitor.add_measurement({{&measured_position, 1}, velocity}, /*is_restart=*/false);
    return monitor.find_following_error({{&commanded_position, 1}, velocity}, 5ms).has_value();
  }

  double restart_command(double measured_position, double commanded_position) {
    run_tick(measured_position, commanded_position);
    return monitor.choose_restart_position(0, commanded_position);
  }

  const std::vector<JointSpecification> joints{{"arm", JointType::kRevolute, -3, 3, 2, 10}};
  MeasurementMonitor monitor{joints};
};

TEST_F(SecondErrorTest, CommandYieldsAfterTheJointHasFollowedItElsewhere) {
  run_tick(0.8, 0.8);
  EXPECT_EQ(restart_command(0.8, 1), 0.8);
}

TEST_F(SecondErrorTest, CommandYieldsAfterTheJointHasRestedAtIt) {
  for (Duration time{}; time < 3s; time += 5ms) {
    run_tick(1, 1);
  }
  EXPECT_EQ(restart_command(0.8, 1), 0.8);
}

TEST_F(SecondErrorTest, CommandDoesNotYieldToAnErrorThatReturnsAndPersists) {
  run_tick(1, 1);
  for (Duration time{}; time < 3s; time += 5ms) {
    run_tick(0.8, 1);
  }
  EXPECT_EQ(restart_command(0.8, 1), 1);
}

TEST_F(SecondErrorTest, ProbingAllowsForAnAcceptedOffset) {
  ASSERT_EQ(restart_command(0.98, 0.98), 0.98);
  ASSERT_EQ(restart_command(0.96, 0.98), 0.96);
  ASSERT_EQ(restart_command(0.94, 0.96), 0.96);
  monitor.start_probing();
  EXPECT_FALSE(run_tick(0.94, 0.96));
  EXPECT_TRUE(run_tick(0.94, 0.98));
}

TEST_F(RestartTest, FollowingErrorDoesNotMoveTheCommandOutOfTheRange) {
  const double max_position = make_test_options().joints[kArmJoint].max_position;
  hold_arm(cluster, max_position + 0.5);
  cluster.run_for(2s);
  EXPECT_EQ(std::ranges::max(cluster.ticks, {}, &TickRecord::arm_position).arm_position,
            max_position);
}

TEST_F(RestartTest, SaggingArmDoesNotSinkWithEachRetry) {
  cluster.arm_goal = 0;
  cluster.run_for(3s);
  cluster.measure_joints = [position = 0.0](const JointTarget& state) mutable {
    const double change = 0.15 * (state.positions[kArmJoint] - 0.15 - position);
    state.positions[kArmJoint] = position += change;
    state.velocities[kArmJoint] = change / kStep;
  };
  cluster.run_for(60s);
  EXPECT_NEAR(cluster.ticks.back().arm_position, 0, 0.45);
}

TEST_F(RestartTest, ResetWithAnInvalidMeasurementHoldsTheLastValidPosition) {
  cluster.assign_task("task");
  ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  const double expected_position = cluster.ticks.end()[-2].arm_position;
  cluster.get_core().reset_motion();
  hold_arm(cluster, kNan);
  run_ticks(cluster, 1);
  EXPECT_EQ(cluster.ticks.back().arm_position, expected_position);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kAssigned);
  hold_arm(cluster, -7);
  run_ticks(cluster, 1);
  EXPECT_EQ(cluster.ticks.back().arm_position, -7);
}

TEST(StartTest, CommandIsEmptyUntilEveryPositionIsKnown) {
  ScriptedCluster cluster;
  const std::array invalid_values{kNan, 0.0};
  const std::array positions{0.5, kOpenWidth};
  RobotCore& core = cluster.get_core();
  EXPECT_TRUE(core.compute_command(cluster.get_time(), {invalid_values, invalid_values})
                  .command.positions.empty());
  const TickOutput output = core.compute_command(cluster.get_time(), {positions, invalid_values});
  EXPECT_EQ(output.command.positions[kArmJoint], 0.5);
  EXPECT_EQ(output.command.velocities[kArmJoint], 0);
}

TEST_F(RestartTest, RetriesOfABlockedArmStoreLittleErrorButOneUsesTheFullLimit) {
  const double position = cluster.ticks.back().arm_position;
  hold_arm(cluster, position);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.ticks.back().stop_cause == StopCause::kFollowingError; }));
  const auto get_error = [&] { return cluster.ticks.back().arm_position - position; };
  EXPECT_FALSE(cluster.run_until([&] { return get_error() > 0.05 * kPlannedSpeed; }, 4s));
  EXPECT_TRUE(cluster.run_until([&] { return get_error() > 0.1 * kPlannedSpeed; }));
}

TEST_F(RestartTest, BlockedArmIsReplannedFromItsMeasuredPosition) {
  const double position = cluster.ticks.back().arm_position;
  hold_arm(cluster, position);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.ticks.back().stop_cause == StopCause::kFollowingError; }));
  EXPECT_EQ(cluster.ticks.back().arm_position, position);
  EXPECT_THAT(cluster.get_status().refusal, HasSubstr("following error: joint \"shoulder\""));
  cluster.run_for(2s);
  EXPECT_LT(std::ranges::max(cluster.ticks, {}, &TickRecord::arm_position).arm_position,
            position + 0.18);
  EXPECT_GT(cluster.get_status().counters.following_error_count, 1);
  cluster.measure_joints = nullptr;
  cluster.run_for(1s);
  EXPECT_NEAR(cluster.ticks.back().arm_velocity, kPlannedSpeed, 1e-3);
  EXPECT_LT(get_max_forward_speed(cluster), 1.01 * kPlannedSpeed);
  EXPECT_EQ(cluster.get_status().refusal, "");
}

TEST(FollowingErrorTest, ReleasedArmExceedsThePlannedSpeedForOnlyOneTick) {
  std::vector<Duration> durations{60ms, 80ms, 100ms, 120ms, 140ms};
  for (Duration duration = 5s; duration < 5600ms; duration += 20ms) {  // Around the full retry.
    durations.push_back(duration);
  }
  for (const Duration duration : durations) {
    ScriptedCluster cluster;
    const RobotTime block_time = cluster.get_time() + 2s;
    double position = 0;
    int fast_tick_count = 0;
    cluster.measure_joints = [&](const JointTarget& state) {
      const Duration offset = cluster.get_time() - block_time;
      const double velocity =
          offset >= 0s && offset < duration ? 0 : (state.positions[kArmJoint] - position) / 0.04;
      state.positions[kArmJoint] = position += velocity * kStep;
      state.velocities[kArmJoint] = velocity;
      fast_tick_count += velocity > 1.25 * kPlannedSpeed ? 1 : 0;
    };
    cluster.run_for(3s + duration);
    EXPECT_LE(fast_tick_count, 1) << duration / 1ms;
    EXPECT_LE(std::ranges::max(cluster.ticks, {}, &TickRecord::arm_velocity).arm_velocity,
              1.01 * kPlannedSpeed);
    EXPECT_NEAR(cluster.ticks.back().arm_velocity, kPlannedSpeed, 1e-3);
  }
}

TEST(FollowingErrorTest, StartAgainstStictionIsNoBlockage) {
  ScriptedCluster cluster;
  double position = 0;
  cluster.measure_joints = [&](const JointTarget& state) {
    const double error = state.positions[kArmJoint] - position;
    state.velocities[kArmJoint] = position == 0 && error < 0.08 ? 0 : error / 0.04;
    state.positions[kArmJoint] = position += state.velocities[kArmJoint] * kStep;
  };
  cluster.run_for(2s);
  EXPECT_GT(position, 1);
  EXPECT_EQ(cluster.get_status().counters.following_error_count, 0);
}

TEST_F(RestartTest, HoldDoesNotSinkWithAnArmThatSags) {
  cluster.is_link_up = false;
  cluster.run_for(1s);
  const double position = cluster.ticks.back().arm_position;
  cluster.measure_joints = [](const JointTarget& state) { state.positions[kArmJoint] -= 0.2; };
  cluster.run_for(1s);
  EXPECT_NEAR(cluster.ticks.back().arm_position, position - 0.2, 1e-9);
  EXPECT_EQ(cluster.get_status().refusal, "");
}

TEST_F(SupervisionTest, ServoDelayAndAStalledGripperAreNoFollowingError) {
  // Steps between distant goals, so that the limiter reverses the arm at its limits.
  modify_chunks(cluster, [&](proto::Trajectory& trajectory, int index) {
    trajectory.set_positions(index, (cluster.get_time() - start_time) / 1s % 2 == 0 ? 50 : -50);
  });
  cluster.measure_joints = [&](const JointTarget& state) {
    state.positions[kArmJoint] = cluster.ticks.end()[-11].arm_position;
    state.positions[kGripperJoint] = 0;
  };
  cluster.run_for(4s);
  EXPECT_NEAR(get_max_forward_speed(cluster), 2, 1e-6);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST(FollowingErrorTest, ConfiguredLimitReplacesTheDefault) {
  for (const double limit : {0.01, std::numeric_limits<double>::infinity()}) {
    RobotOptions options = make_test_options();
    options.joints[kArmJoint].max_following_error = limit;
    ScriptedCluster cluster(options);
    hold_arm(cluster, 0);
    cluster.run_for(2s);
    const double max_error =
        std::ranges::max(cluster.ticks, {}, &TickRecord::arm_position).arm_position;
    EXPECT_GT(max_error, std::min(limit, 1.0));
    EXPECT_LE(max_error, 2 * limit);
  }
}

TEST_F(SupervisionTest, ShortStallDelaysThePlanWithoutAFallback) {
  for (const Duration duration : {30ms, 55ms, 90ms}) {
    pause_ticks(cluster, duration);
    cluster.run_for(1s);
  }
  EXPECT_LT(get_max_forward_speed(cluster), 1.01 * kPlannedSpeed);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(RestartTest, LongStallRestartsFromRest) {
  for (const Duration duration : {120ms, 400ms, 2000ms}) {
    const double position = cluster.ticks.back().arm_position;
    pause_ticks(cluster, duration);
    hold_arm(cluster, position - 0.01);
    run_ticks(cluster, 1);
    EXPECT_EQ(cluster.ticks.back().arm_position, position);
    EXPECT_THAT(cluster.get_status().refusal, HasSubstr("loop stall"));
    cluster.measure_joints = nullptr;
    cluster.run_for(1s);
    EXPECT_NEAR(cluster.ticks.back().arm_velocity, kPlannedSpeed, 1e-3);
  }
  EXPECT_LT(get_max_forward_speed(cluster), 1.01 * kPlannedSpeed);
}

TEST_F(SupervisionTest, ChunksExpireOneHorizonAfterTheOldestFrame) {
  cluster.capture_time = start_time;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.count_fallback_ticks(start_time) > 0; }));
  EXPECT_NEAR(to_seconds(cluster.get_time() - start_time), 0.5, kStep);
  EXPECT_FALSE(run_until_chunk(cluster));
  EXPECT_EQ(cluster.get_status().state, SessionState::kRefused);
  EXPECT_THAT(cluster.get_status().refusal, HasSubstr("stale observation: tensor \"camera\""));
  cluster.capture_time = cluster.get_time();
  EXPECT_TRUE(run_until_chunk(cluster));
  EXPECT_EQ(cluster.get_status().refusal, "");
  EXPECT_EQ(cluster.get_status().counters.owner_change_count, 0);
}

TEST_F(SupervisionTest, ChunkFarOutsideTheLimitsIsRefused) {
  const struct {
    float position;
    float velocity;
    std::string expected_text;
  } cases[] = {
      {130, 0, "position=130"}, {-130, 0, "position=-130"}, {0, 57, "velocity=57"}, {101, 0, ""}};
  for (const auto& entry : cases) {
    modify_chunks(cluster, [&](proto::Trajectory& trajectory, int index) {
      trajectory.set_positions(index, entry.position);
      trajectory.set_velocities(index, entry.velocity);
    });
    cluster.run_for(1s);
    EXPECT_EQ(run_until_chunk(cluster), entry.expected_text.empty());
    EXPECT_TRUE(cluster.run_until([&] {
      return cluster.get_status().refusal.find(entry.expected_text) != std::string::npos;
    })) << entry.expected_text;
  }
}

TEST(ContinuousJointTest, TurnsThroughWrappedMeasurementsAndWaypoints) {
  for (const double center : {0.0, std::numbers::pi}) {
    RobotOptions options = make_test_options();
    options.joints[kArmJoint] = {"wrist", JointType::kContinuous, 0, 0, 2, 10};
    ScriptedCluster cluster(options);
    const auto wrap_angle = [&](double angle) {
      return center + std::remainder(angle - center, kFullTurn);
    };
    cluster.measure_joints = [&](const JointTarget& state) {
      state.positions[kArmJoint] = wrap_angle(state.positions[kArmJoint]);
    };
    cluster.run_for(8s);
    cluster.get_core().reset_motion();
    modify_chunks(cluster, [&](proto::Trajectory& trajectory, int index) {
      trajectory.set_positions(index, static_cast<float>(wrap_angle(trajectory.positions(index))));
    });
    cluster.run_for(8s);
    EXPECT_NEAR(cluster.ticks.back().arm_position, 15.6, 0.4);
    EXPECT_LT(get_max_forward_speed(cluster), 1.01 * kPlannedSpeed);
    EXPECT_NEAR(
        cluster.find_messages(kRequestCase).back().message.chunk_request().joint_positions(0),
        cluster.ticks.back().arm_position, 0.11);
  }
}

TEST(JerkLimitTest, CommittedMotionPredictsTheBraking) {
  RobotOptions options = make_test_options();
  options.joints[kArmJoint].max_jerk = 200;
  ScriptedCluster cluster(options);
  cluster.run_for(2s);
  const RobotTime change_time = cluster.get_time();
  cluster.get_core().notify_scene_change();
  cluster.run_for(1s);
  const SentMessage sent = cluster.find_messages(kRequestCase, change_time).front();
  const auto tick =
      std::ranges::lower_bound(cluster.ticks, sent.time + 40ms, {}, &TickRecord::time);
  ASSERT_EQ(tick->source, CommandSource::kFallback);
  JointSample state(2);
  decode_committed_motion(sent.message.chunk_request())
      .sample_state(tick->time, state.get_target());
  // Within one tick's acceleration. Without the jerk limit it would be 0.25 lower.
  EXPECT_NEAR(state.velocities[kArmJoint], tick->arm_velocity, 0.06);
  EXPECT_NEAR(cluster.ticks.back().arm_velocity, kPlannedSpeed, 1e-3);
}

TEST_F(SupervisionTest, RefusalEndsWhenItsBrainStopsReplying) {
  for (const bool is_link_up : {true, false}) {
    for (ScriptedBrain& brain : cluster.brains) {
      brain.replies_to_requests = true;
      brain.modify_reply = [](const auto&, proto::DownlinkMessage& reply) {
        refuse_request(reply, proto::GoLocal::REASON_SHED);
      };
    }
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status().refusal == "REASON_SHED"; }));
    cluster.is_link_up = is_link_up;
    for (ScriptedBrain& brain : cluster.brains) {
      brain.replies_to_requests = false;
    }
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_status().state, SessionState::kNoReply);
    const std::string refusal = cluster.get_status().refusal;
    EXPECT_TRUE(is_link_up ? refusal.starts_with("the path to brain") : refusal.empty()) << refusal;
  }
}

}  // namespace
}  // namespace fleetbrain

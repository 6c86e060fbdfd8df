#include <gmock/gmock.h>

#include <limits>

#include "robot/allocation_counter.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;
using ChunkTest = RobotFixture;

TEST(AllocationCounterTest, CountsAnAllocation) {
  const std::size_t count = get_allocation_count();
  operator delete(operator new(8));
  EXPECT_EQ(get_allocation_count(), count + 1);
}

TEST_F(ChunkTest, RunsTenChunksASecondWithoutProbesOrFallback) {
  cluster.run_for(10s);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
  EXPECT_NEAR(static_cast<double>(cluster.find_messages(kRequestCase, start_time).size()), 100, 1);
  EXPECT_NEAR(static_cast<double>(cluster.find_messages(kSyncCase, start_time).size()), 10, 2);
  EXPECT_TRUE(cluster.find_messages(kProbeCase, start_time).empty());
  EXPECT_EQ(cluster.get_status().state, SessionState::kCloud);
}

TEST_F(ChunkTest, CommittedMotionEqualsTheCommandedMotion) {
  cluster.arm_goal = -1000;
  cluster.run_for(1s);
  cluster.get_core().notify_scene_change();  // The prediction includes braking.
  cluster.run_for(1s);
  for (const SentMessage& sent : cluster.find_messages(kRequestCase, start_time)) {
    const proto::ChunkRequest& request = sent.message.chunk_request();
    const RobotTime chunk_start = sent.time + Duration{request.delay_ns()};
    const auto tick = std::ranges::lower_bound(cluster.ticks, chunk_start, {}, &TickRecord::time);
    if (tick == cluster.ticks.end() ||
        (sent.time < start_time + 1s && tick->time > start_time + 1s)) {
      continue;
    }
    const proto::Trajectory& motion = request.committed_motion();
    const int last = motion.positions_size() - 2;
    const double expected =
        motion.positions(last) + motion.velocities(last) * to_seconds(tick->time - chunk_start);
    EXPECT_NEAR(tick->arm_position, expected, 2e-4) << to_seconds(sent.time - start_time);
  }
}

TEST_F(ChunkTest, ChunkExpiresAtTheHorizonAndTheArmBrakesToAHold) {
  cluster.is_link_up = false;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.count_fallback_ticks(start_time) > 0; }));
  const TickRecord& last_chunk_tick = cluster.ticks[cluster.ticks.size() - 2];
  EXPECT_GE(last_chunk_tick.time + 5ms, last_chunk_tick.observation_time + 500ms);
  cluster.run_for(200ms);
  const double position = cluster.ticks.back().arm_position;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.ticks.back().arm_position, position);
  EXPECT_EQ(cluster.get_status().state, SessionState::kNoReply);
}

TEST_F(ChunkTest, ChunkRunsOnlyIfItArrivesByItsStartTime) {
  cluster.run_for(100ms);
  const std::uint64_t initial_count = cluster.get_status().counters.late_chunk_count;
  for (const Duration lateness : {0ns, 1ns}) {
    PlanSequence sequence;
    cluster.brains[0].modify_reply = [&](const auto& request, auto& /*reply*/) {
      if (sequence == PlanSequence{}) {
        sequence = PlanSequence{request.sequence()};
        cluster.brains[0].hold_time =
            Duration{request.delay_ns()} - 2 * cluster.link_delay + lateness;
      } else {
        cluster.brains[0].hold_time = 30ms;
      }
    };
    cluster.run_for(1s);
    EXPECT_EQ(std::ranges::count(cluster.ticks, sequence, &TickRecord::sequence) > 0,
              lateness == 0ns);
    EXPECT_EQ(cluster.get_status().counters.late_chunk_count - initial_count,
              lateness == 0ns ? 0 : 1);
  }
}

TEST_F(ChunkTest, SceneChangeVoidsRunningAndInFlightChunks) {
  ASSERT_TRUE(
      cluster.run_until([&] { return !cluster.find_messages(kRequestCase, start_time).empty(); }));
  cluster.run_for(20ms);
  const RobotTime change_time = cluster.get_time();
  const std::size_t tick_count = cluster.ticks.size();
  cluster.get_core().notify_scene_change();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.find_messages(kRequestCase, change_time).front().time, change_time);
  for (const TickRecord& tick : std::span(cluster.ticks).subspan(tick_count)) {
    ASSERT_TRUE(tick.source == CommandSource::kFallback || tick.observation_time >= change_time);
  }
  // The turnaround is 36 ms.
  EXPECT_NEAR(static_cast<double>(cluster.count_fallback_ticks(change_time)), 8, 1);
}

TEST_F(ChunkTest, ContinuousSceneChangesDoNotFloodTheBrain) {
  for (int index = 0; index < 1000; ++index) {
    cluster.get_core().notify_scene_change();
    cluster.run_for(1ms);
  }
  const double seconds = to_seconds(cluster.get_time() - start_time);
  EXPECT_LT(static_cast<double>(cluster.find_messages(kRequestCase, start_time).size()),
            70 * seconds);
}

TEST_F(ChunkTest, RejectsMalformedTrajectories) {
  const std::function<void(proto::Trajectory&)> corruptions[] = {
      [](auto& motion) { motion.set_positions(3, std::numeric_limits<float>::quiet_NaN()); },
      [](auto& motion) { motion.set_velocities(0, std::numeric_limits<float>::infinity()); },
      [](auto& motion) { motion.set_joint_count(1); },
      [](auto& motion) { motion.add_positions(0); },
      [](auto& motion) { motion.set_step_ns(0); },
      [](auto& motion) { motion.Clear(); },
  };
  cluster.brains[1].has_capacity = false;
  for (const auto& corrupt_trajectory : corruptions) {
    cluster.brains[0].modify_reply = [&](const auto& /*request*/, auto& reply) {
      corrupt_trajectory(*reply.mutable_chunk()->mutable_trajectory());
    };
    cluster.run_for(700ms);
    EXPECT_EQ(cluster.ticks.back().source, CommandSource::kFallback);
    EXPECT_THAT(cluster.get_status().refusal, HasSubstr("trajectory has"));
  }
}

TEST_F(ChunkTest, ChunkThatEndsInMotionExpiresAtItsLastWaypoint) {
  cluster.brains[0].modify_reply = [](const auto& /*request*/, auto& reply) {
    proto::Trajectory& motion = *reply.mutable_chunk()->mutable_trajectory();
    motion.mutable_positions()->Truncate(4);
    motion.clear_velocities();
  };
  cluster.run_for(1s);
  EXPECT_NEAR(static_cast<double>(cluster.count_fallback_ticks(cluster.get_time() - 500ms)), 50, 5);
}

TEST_F(ChunkTest, OvertakenChunkNeverRuns) {
  PlanSequence delayed_sequence;
  cluster.brains[0].schedule.set_expected_hold_time_ns(Duration{240ms}.count());
  cluster.run_for(500ms);
  // The delay falls by more than a period, so a later chunk starts first.
  cluster.brains[0].schedule.clear_expected_hold_time_ns();
  cluster.brains[0].modify_reply = [&](const auto& request, auto& /*reply*/) {
    if (request.delay_ns() > Duration{200ms}.count()) {
      delayed_sequence = PlanSequence{request.sequence()};
    }
  };
  cluster.run_for(1s);
  ASSERT_NE(delayed_sequence, PlanSequence{});
  EXPECT_EQ(std::ranges::count(cluster.ticks, delayed_sequence, &TickRecord::sequence), 0);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(ChunkTest, DelayFollowsTheTurnaroundUpToTheHorizonLessOnePeriod) {
  cluster.brains[1].has_capacity = false;
  cluster.brains[0].hold_time = 150ms;
  cluster.run_for(2s);
  const RobotTime adapted_time = cluster.get_time();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.count_fallback_ticks(adapted_time), 0);
  EXPECT_GT(cluster.get_status().delay, 156ms);
  cluster.brains[0].hold_time = 400ms;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().delay, 400ms);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kFallback);
  cluster.brains[0].hold_time = 10ms;
  cluster.run_for(20s);
  EXPECT_LE(cluster.get_status().delay, 100ms);
}

TEST_F(ChunkTest, FollowsPeriodAndPhaseWithoutALongGap) {
  for (const Duration phase : {10ms, 95ms, 20ms, 55ms}) {
    cluster.brains[0].modify_reply = [phase](const auto& request, auto& reply) {
      const Duration offset = (phase - Duration{request.observation_time_ns()}) % 100ms + 100ms;
      reply.mutable_chunk()->mutable_schedule()->set_phase_ns(offset.count());
    };
    cluster.run_for(1s);
    EXPECT_EQ(cluster.find_messages(kRequestCase).back().time.time_since_epoch() % 100ms, phase);
  }
  const std::vector<SentMessage> requests = cluster.find_messages(kRequestCase);
  for (std::size_t index = 1; index < requests.size(); ++index) {
    EXPECT_LE(requests[index].time - requests[index - 1].time, 130ms);
  }
  cluster.brains[0].modify_reply = nullptr;
  cluster.brains[0].schedule.set_period_ns(Duration{200ms}.count());
  cluster.run_for(5s);
  EXPECT_NEAR(
      static_cast<double>(cluster.find_messages(kRequestCase, cluster.get_time() - 4s).size()), 20,
      1);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

// Drops the packets of one periodic request, and returns that request's time.
RobotTime drop_periodic_request(ScriptedCluster& cluster, Duration period) {
  cluster.brains[0].schedule.set_period_ns(period.count());
  cluster.run_for(4s);
  const RobotTime lost_time = cluster.find_messages(kRequestCase).back().time + 2 * period;
  cluster.run_for(lost_time - 20ms - cluster.get_time());
  cluster.is_link_up = false;
  cluster.run_for(40ms);
  cluster.is_link_up = true;
  return lost_time;
}

TEST_F(ChunkTest, LostRequestWithAmpleCoverageIsRetriedOnlyAtTheActiveRate) {
  for (const Duration period : {100ms, 120ms}) {
    const RobotTime lost_time = drop_periodic_request(cluster, period);
    cluster.run_for(500ms);
    const auto requests = cluster.find_messages(kRequestCase, lost_time + 1ms);
    ASSERT_GE(requests.size(), 2);
    EXPECT_EQ(requests[0].time < lost_time + period, period == 100ms);
    EXPECT_EQ(requests.at(period == 100ms ? 2 : 1).time, lost_time + 2 * period);
  }
}

TEST_F(ChunkTest, RefusedRetryChangesNeitherDelayNorOwner) {
  drop_periodic_request(cluster, 100ms);
  const Duration delay = cluster.get_status().delay;
  cluster.brains[0].modify_reply = [is_first = true](const auto&, auto& reply) mutable {
    if (std::exchange(is_first, false)) {
      refuse_request(reply, proto::GoLocal::REASON_DEADLINE);
    }
  };
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.get_status().counters.go_local_count, 1);
  EXPECT_EQ(cluster.get_status().delay, delay);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
}

TEST_F(ChunkTest, ShedRobotWaitsForTheRetryTimeAndKeepsItsOwner) {
  cluster.brains[0].modify_reply = [](const auto& /*request*/, auto& reply) {
    refuse_request(reply, proto::GoLocal::REASON_SHED, 1s);
  };
  cluster.run_for(3s);
  EXPECT_LE(cluster.find_messages(kRequestCase, start_time).size(), 4);
  EXPECT_EQ(cluster.get_status().state, SessionState::kRefused);
  EXPECT_EQ(cluster.get_status().refusal, "REASON_SHED");
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
  const proto::SyncRequest sync = cluster.find_messages(kSyncCase).back().message.sync_request();
  EXPECT_FALSE(sync.accepts_task());
  EXPECT_EQ(sync.go_local_reason(), proto::GoLocal::REASON_SHED);
}

TEST_F(ChunkTest, OversizedObservationIsRefusedWithItsSize) {
  cluster.observation_bytes = 2 << 20;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().state, SessionState::kRefused);
  EXPECT_THAT(cluster.get_status().refusal, HasSubstr("exceeds the limit"));
}

TEST_F(ChunkTest, UnauthenticPacketChangesNothing) {
  cluster.get_core().handle_datagram(cluster.get_time(), {}, std::string(200, 'x'));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().counters.rejected_packet_count, 1);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST(CustomFallbackTest, IsLimitedAndCannotMoveTheGripper) {
  struct RetreatFallback : Fallback {
    void compute_target(RobotTime /*now*/, const JointState& /*measured_state*/,
                        const JointTarget& target) noexcept override {
      target.positions[kArmJoint] = position;
      target.velocities[kArmJoint] = 0;
      target.positions[kGripperJoint] = 0;
    }
    double position = -3;
  } fallback;
  ScriptedCluster cluster(make_test_options(), &fallback);
  cluster.is_link_up = false;
  cluster.run_for(1s);
  EXPECT_NEAR(cluster.ticks.back().arm_position, -1.8, 0.02);  // 0.2 s to reach 2 rad/s.
  cluster.run_for(2s);
  EXPECT_NEAR(cluster.ticks.back().arm_position, -3, 1e-6);
  fallback.position = std::numeric_limits<double>::quiet_NaN();
  cluster.run_for(1s);
  EXPECT_NEAR(cluster.ticks.back().arm_position, -3, 1e-6);
  EXPECT_EQ(cluster.ticks.back().gripper_width, kOpenWidth);
}

}  // namespace
}  // namespace fleetbrain

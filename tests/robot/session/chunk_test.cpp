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
  // One round measures the link before the first request.
  EXPECT_EQ(cluster.find_messages(kProbeCase).size(), 2);
  EXPECT_TRUE(
      cluster.find_messages(kProbeCase, cluster.find_messages(kRequestCase).front().time).empty());
  EXPECT_EQ(cluster.get_status().state, SessionState::kCloud);
}

TEST_F(ChunkTest, CommittedMotionDoesNotStretchACorrection) {
  // Each chunk is one long segment, and starts off the arm's path just before the next request.
  cluster.brains[0].min_delay = 93ms;
  cluster.brains[0].modify_reply = [](const auto& /*request*/, auto& reply) {
    proto::Trajectory& motion = *reply.mutable_chunk()->mutable_trajectory();
    const float position = motion.positions(kArmJoint) + 0.003F;
    const float velocity = motion.velocities(kArmJoint);
    const std::array positions{position, 0.0F, position + velocity, 0.0F};
    const std::array velocities{velocity, 0.0F, velocity, 0.0F};
    motion.mutable_positions()->Assign(positions.begin(), positions.end());
    motion.mutable_velocities()->Assign(velocities.begin(), velocities.end());
    motion.set_step_ns(Duration{1s}.count());
  };
  cluster.run_for(300ms);
  const SentMessage sent = cluster.find_messages(kRequestCase).back();
  cluster.run_for(100ms);
  const MotionPlan plan = decode_committed_motion(sent.message.chunk_request());
  ASSERT_GT(plan.get_times().size(), 1);
  JointSample state(2);
  for (const TickRecord& tick : cluster.ticks) {
    if (tick.time > sent.time && tick.time < sent.time + 90ms) {
      plan.sample_state(tick.time, state.get_target());
      EXPECT_NEAR(state.positions[kArmJoint], tick.arm_position, 2e-4);
    }
  }
}

TEST_F(ChunkTest, CommittedMotionEqualsTheCommandedMotion) {
  std::map<RobotTime, proto::Trajectory> chunks;  // Each starts from the committed motion.
  cluster.brains[0].modify_reply = [&](const auto& request, const auto& reply) {
    chunks[RobotTime{Duration{request.observation_time_ns() + reply.chunk().start_delay_ns()}}] =
        reply.chunk().trajectory();
  };
  cluster.arm_goal = -1000;
  cluster.run_for(1s);
  cluster.get_core().notify_scene_change();  // The prediction includes braking.
  chunks.erase(chunks.lower_bound(cluster.get_time() - 5ms), chunks.end());
  cluster.run_for(1s);
  cluster.brains[0].modify_reply = nullptr;
  cluster.run_for(100ms);
  ASSERT_GE(chunks.size(), 19);
  for (const auto& [time, motion] : chunks) {
    const auto tick = std::ranges::lower_bound(cluster.ticks, time, {}, &TickRecord::time);
    const double expected =
        motion.positions(kArmJoint) + motion.velocities(kArmJoint) * to_seconds(tick->time - time);
    EXPECT_NEAR(tick->arm_position, expected, 2e-4) << to_seconds(time - start_time);
  }
}

TEST_F(ChunkTest, OmitsCommittedMotionOnlyWhileItFollowsTheOwnersPreviousChunk) {
  const auto count_complete_requests = [&](std::uint32_t brain_index) {
    const RobotTime time = cluster.get_time();
    cluster.run_for(1s);
    return std::ranges::count_if(cluster.find_messages(kRequestCase, time), [&](const auto& sent) {
      return sent.brain_index == brain_index && sent.message.chunk_request().has_committed_motion();
    });
  };
  EXPECT_EQ(count_complete_requests(0), 0);
  cluster.get_core().notify_scene_change();
  EXPECT_EQ(count_complete_requests(0), 1);
  modify_next_reply([](auto& reply) { refuse_request(reply, proto::GoLocal::REASON_DEADLINE); });
  EXPECT_EQ(count_complete_requests(0), 1);
  cluster.brains[0].is_silent = true;
  EXPECT_EQ(count_complete_requests(1), 1);
}

TEST_F(ChunkTest, OmitsCommittedMotionWhileTheNewestChunkAwaitsItsStart) {
  cluster.brains[0].min_delay = 150ms;
  cluster.arm_goal = -1000;
  cluster.run_for(1s);
  const std::vector<SentMessage> requests = cluster.find_messages(kRequestCase, start_time);
  ASSERT_GE(requests.size(), 9);
  for (const SentMessage& sent : requests) {
    EXPECT_FALSE(sent.message.chunk_request().has_committed_motion());
  }
  JointSample expected(2);
  cluster.brains[0].plan.sample_state(cluster.ticks.back().time, expected.get_target());
  EXPECT_NEAR(cluster.ticks.back().arm_position, expected.positions[kArmJoint], 2e-4);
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
  const Duration turnaround = cluster.brains[0].hold_time + 2 * cluster.link_delay;
  for (const Duration lateness : {0ns, 1ns}) {
    PlanSequence sequence;
    modify_next_reply([&](auto& reply) {
      sequence = PlanSequence{reply.chunk().sequence()};
      reply.mutable_chunk()->set_start_delay_ns((turnaround - lateness).count());
    });
    cluster.run_for(1s);
    EXPECT_EQ(std::ranges::count(cluster.ticks, sequence, &TickRecord::sequence) > 0,
              lateness == 0ns);
    EXPECT_EQ(cluster.get_status().counters.late_chunk_count, lateness == 0ns ? 0 : 1);
  }
}

TEST_F(ChunkTest, SceneChangeVoidsRunningAndInFlightChunks) {
  cluster.run_for(2s);  // Fills the window of RoundTripWindow.
  start_time = cluster.get_time();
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
  // The delay falls by more than a period, so a later chunk starts first.
  cluster.brains[0].modify_reply = [&](const auto& request, auto& reply) {
    const bool is_first = delayed_sequence == PlanSequence{};
    delayed_sequence = is_first ? PlanSequence{request.sequence()} : delayed_sequence;
    reply.mutable_chunk()->set_start_delay_ns(Duration{is_first ? 200ms : 40ms}.count());
  };
  cluster.run_for(1s);
  ASSERT_NE(delayed_sequence, PlanSequence{});
  EXPECT_EQ(std::ranges::count(cluster.ticks, delayed_sequence, &TickRecord::sequence), 0);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(ChunkTest, DelayFollowsTheTurnaroundWithoutALateChunk) {
  cluster.brains[1].has_capacity = false;
  cluster.brains[0].hold_time = 150ms;
  cluster.run_for(2s);
  const RobotTime adapted_time = cluster.get_time();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.count_fallback_ticks(adapted_time), 0);
  EXPECT_GT(cluster.get_status().delay, 156ms);
  cluster.brains[0].hold_time = 400ms;
  cluster.run_for(2s);
  // The margin is the round trip of 6 ms, and 3 ms for late timers.
  EXPECT_EQ(cluster.get_status().delay, 409ms);
  cluster.brains[0].hold_time = 10ms;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().delay, 19ms);
  EXPECT_EQ(cluster.get_status().counters.late_chunk_count, 0);
}

TEST_F(ChunkTest, FollowsPeriodAndNextRequestTimeWithoutALongGap) {
  for (const Duration phase : {10ms, 95ms, 20ms, 55ms}) {
    cluster.brains[0].modify_reply = [phase](const auto& request, auto& reply) {
      const Duration offset =
          (phase - 30ms - Duration{request.observation_time_ns()}) % 100ms + 130ms;
      reply.mutable_chunk()->mutable_schedule()->set_next_request_ns(offset.count());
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
    // A retry starts a period, so it adds no request.
    EXPECT_LE(requests[0].time, lost_time + period);
    EXPECT_EQ(requests[1].time, requests[0].time + period);
  }
}

TEST_F(ChunkTest, RefusedRetryChangesNeitherDelayNorOwner) {
  drop_periodic_request(cluster, 100ms);
  const Duration delay = cluster.get_status().delay;
  modify_next_reply([](auto& reply) { refuse_request(reply, proto::GoLocal::REASON_DEADLINE); });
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

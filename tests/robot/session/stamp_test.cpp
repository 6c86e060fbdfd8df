// What a robot does with the owner's stamps, invitations, held chunks and hold times.

#include <gmock/gmock.h>

#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

class StampTest : public RobotFixture {
 protected:
  [[nodiscard]] SentMessage get_newest_request() const {
    return cluster.find_messages(kRequestCase).back();
  }
  RobotTime run_until_request() {
    const RobotTime time = get_newest_request().time;
    EXPECT_TRUE(cluster.run_until([&] { return get_newest_request().time > time; }));
    return cluster.get_time();
  }
  void hold_arm() {
    cluster.arm_goal = cluster.ticks.back().arm_position;
    cluster.brains[0].modify_reply = [](const auto& request, auto& reply) {
      reply.mutable_chunk()->set_is_hold(request.activity() == proto::ACTIVITY_IDLE);
      EXPECT_EQ(request.tensors().empty(), request.omits_observation());
      EXPECT_FALSE(request.has_task() && request.omits_observation());
    };
    cluster.run_for(3s);
    EXPECT_TRUE(get_newest_request().message.chunk_request().omits_observation());
  }
  // Modifies one chunk, runs for 1 s, and returns whether that chunk ran.
  bool run_modified_chunk(const std::function<void(proto::Chunk&)>& modify) {
    modify_next_reply([&](proto::DownlinkMessage& reply) {
      modified_sequence = PlanSequence{reply.chunk().sequence()};
      modify(*reply.mutable_chunk());
    });
    cluster.run_for(1s);
    return std::ranges::count(cluster.ticks, modified_sequence, &TickRecord::sequence) > 0;
  }

  PlanSequence modified_sequence;
};

TEST_F(StampTest, TrimmedChunkStartsAtItsStampWithoutAJump) {
  ASSERT_TRUE(run_modified_chunk([](proto::Chunk& chunk) {
    chunk.set_trimmed_ns(Duration{80ms}.count() - chunk.start_delay_ns());
    chunk.set_start_delay_ns(Duration{80ms}.count());
  }));
  auto tick = std::ranges::find(cluster.ticks, modified_sequence, &TickRecord::sequence);
  EXPECT_GE(tick->time, tick->observation_time + 80ms);
  EXPECT_LT(tick->time, tick->observation_time + 85ms);
  for (; tick != cluster.ticks.end(); ++tick) {
    ASSERT_NEAR(tick->arm_velocity, 1, 1e-3);
  }
}

TEST_F(StampTest, ChunkWithAStampOutsideItsLifetimeNeverRuns) {
  for (const Duration delay : {Duration::min(), Duration{500ms}, Duration::max()}) {
    EXPECT_FALSE(run_modified_chunk([&](proto::Chunk& chunk) {
      chunk.set_start_delay_ns(delay.count());
      chunk.set_trimmed_ns(delay.count());
    }));
  }
  EXPECT_EQ(cluster.get_status().counters.late_chunk_count, 3);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(StampTest, ChunkThatIsTrimmedToItsEndIsDropped) {
  EXPECT_FALSE(run_modified_chunk([](proto::Chunk& chunk) {
    chunk.mutable_trajectory()->mutable_positions()->Truncate(4);
    chunk.mutable_trajectory()->mutable_velocities()->Truncate(4);
    chunk.set_trimmed_ns(chunk.trajectory().step_ns());
    chunk.set_start_delay_ns(chunk.start_delay_ns() + chunk.trimmed_ns());
  }));
  EXPECT_EQ(cluster.get_status().counters.dropped_chunk_count, 1);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(StampTest, OrphanRunsAndCountsAsAcceptedOnlyIfItContinuesTheMotion) {
  for (const float offset : {0.0F, 0.03F}) {
    const bool has_run = run_modified_chunk([&](proto::Chunk& chunk) {
      chunk.set_parent_gap(0);
      chunk.mutable_trajectory()->set_positions(0, chunk.trajectory().positions(0) + offset);
    });
    EXPECT_EQ(has_run, offset == 0);
  }
  run_until_request();
  cluster.run_for(50ms);
  const RobotCounters counters = cluster.get_status().counters;
  EXPECT_EQ(counters.dropped_chunk_count, 1);
  EXPECT_EQ(counters.accepted_chunk_count, counters.request_count - 1);
}

TEST_F(StampTest, FollowsEachInvitationOfItsOwnerOnce) {
  for (const std::uint64_t epoch : {1U, 2U}) {
    const RobotTime request_time = run_until_request();
    proto::DownlinkMessage message;
    message.mutable_invitation()->set_epoch(epoch);
    message.mutable_invitation()->set_observation_time_ns(to_nanoseconds(request_time + 60ms));
    cluster.send_to_robot(0, message, 20ms);
    cluster.send_to_robot(0, message, 80ms);
    const RobotTime next_time = run_until_request();
    EXPECT_EQ(next_time - request_time, epoch == 1 ? 60ms : 100ms);
    EXPECT_EQ(run_until_request() - next_time, 100ms);
  }
}

TEST_F(StampTest, FollowsAnEarlyInvitationOnlyIfTheOwnerHadItsNewestRequest) {
  for (const std::uint64_t missed_count : {0U, 1U}) {
    const RobotTime request_time = run_until_request();
    proto::DownlinkMessage message;
    proto::Invitation& invitation = *message.mutable_invitation();
    invitation.set_epoch(1);
    invitation.set_observation_time_ns(to_nanoseconds(request_time + 60ms));
    invitation.set_request_counter(static_cast<std::uint32_t>(
        get_newest_request().message.chunk_request().sequence() - missed_count));
    cluster.send_to_robot(0, message, 1us);
    EXPECT_EQ(run_until_request() - request_time, missed_count == 0 ? 60ms : 100ms);
    run_until_request();
  }
}

TEST_F(StampTest, HeldArmWithAStaleCameraLeavesCloudControl) {
  hold_arm();
  const auto get_control_state = [&] {
    return cluster.find_messages(kSyncCase).back().message.sync_request().control_state();
  };
  cluster.capture_time = cluster.get_time();
  cluster.run_for(3s);
  EXPECT_EQ(get_control_state(), proto::SyncRequest::CONTROL_STATE_REFUSED);
  EXPECT_THAT(cluster.get_status().refusal, testing::HasSubstr("stale observation"));
  cluster.capture_time = RobotTime::max();
  cluster.run_for(2s);
  EXPECT_EQ(get_control_state(), proto::SyncRequest::CONTROL_STATE_CLOUD);
  EXPECT_EQ(cluster.get_status().counters.owner_change_count, 0);
}

TEST_F(StampTest, HeldArmRequestsAChunkOneTickAfterItsAssignment) {
  hold_arm();
  cluster.assign_task("t1");
  const RobotTime queue_time = cluster.get_time();
  ASSERT_TRUE(
      cluster.run_until([&] { return get_newest_request().message.chunk_request().has_task(); }));
  // The sync's round trip, the journal write and one tick.
  EXPECT_LE(get_newest_request().time - cluster.find_messages(kSyncCase, queue_time).at(0).time,
            25ms);
}

TEST_F(StampTest, HeldArmOmitsItsObservationUntilItHasATask) {
  hold_arm();
  cluster.assign_task("t1");
  cluster.run_for(2s);
  EXPECT_TRUE(get_newest_request().message.chunk_request().has_task());
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(StampTest, LeavesASlowOwnerOnlyForAMuchFasterStandby) {
  cluster.brains[0].hold_time = 220ms;
  cluster.brains[1].hold_time = 200ms;
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
  cluster.brains[1].hold_time = 30ms;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
}

TEST_F(StampTest, LeavesAStalledOwnerOnlyToPreventFallback) {
  ScriptedBrain& owner = cluster.brains[0];
  owner.schedule.set_planned_hold_time_ms(30);
  owner.schedule.set_expected_hold_time_ns(owner.hold_time.count());
  for (const Duration stall_time : {200ms, 600ms}) {
    run_until_request();
    owner.is_stalled = true;
    for (Duration remaining_time = stall_time; remaining_time >= 0ms; remaining_time -= 10ms) {
      owner.hold_time = 30ms + remaining_time;
      cluster.run_for(10ms);
    }
    owner.is_stalled = false;
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_status().owner_id, BrainId{stall_time == 200ms ? 0U : 1U});
  }
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST(OutdatedBrainTest, RobotNamesTheReleaseAndMovesToACurrentBrain) {
  ScriptedCluster cluster;
  cluster.brains[0].is_outdated = cluster.brains[1].is_outdated = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().state, SessionState::kRefused);
  EXPECT_THAT(cluster.get_status().refusal, testing::HasSubstr("release before 0.3.0"));
  EXPECT_TRUE(cluster.find_messages(kRequestCase).empty());
  EXPECT_TRUE(cluster.find_messages(kSyncCase).back().message.sync_request().owner_unusable());
  cluster.brains[1].is_outdated = false;
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.ticks.back().epoch, Epoch{2});
  EXPECT_EQ(cluster.get_status().refusal, "");
}

}  // namespace
}  // namespace fleetbrain

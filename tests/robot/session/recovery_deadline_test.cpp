#include "protocol/recovery_limit.h"
#include "robot/robot_fixture.h"
#include "robot/session/path_state.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kNominalFrameBytes = 60'000;
constexpr std::size_t kMinFrameBytes = 500;

// The coverage of this horizon ends together with P4's limit, so it prompts no recovery in time.
RobotOptions make_long_horizon_options() {
  RobotOptions options = make_test_options();
  options.horizon = kRecoveryTimeLimit;
  return options;
}

TEST(RecoveryDeadlineTest, AnOwnerThatAnswersOnlySomeProbesIsLeftWithinTheFailoverTime) {
  ScriptedCluster cluster(make_long_horizon_options());
  cluster.run_for(3s);
  cluster.brains[0].schedule.set_planned_hold_time_ms(30);
  cluster.brains[0].hold_time = 1h;
  cluster.brains[0].loses_probe = [probe_count = 0]() mutable { return ++probe_count % 2 == 0; };
  cluster.brains[1].has_capacity = false;
  cluster.run_for(kMaxFailoverTime);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
}

TEST(RecoveryDeadlineTest, AnOwnerThatLosesRequestsIsLeftForAFullStandbyBeforeTheCoverageEnds) {
  RobotOptions options = make_test_options();
  options.horizon = 800ms;
  ScriptedCluster cluster(options);
  cluster.observation_bytes = kNominalFrameBytes / 5;
  cluster.brains[1].has_capacity = false;
  cluster.run_for(5s);
  const RobotTime fault_time = cluster.get_time();
  cluster.brains[0].loses_request = [](const proto::ChunkRequest& /*request*/) { return true; };
  cluster.run_for(kRecoveryTimeLimit);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(cluster.count_fallback_ticks(fault_time), 0);
}

TEST(RecoveryDeadlineTest, AStalledOwnerIsNoPathFaultAndIsNotLeftForAStalledStandby) {
  for (const bool is_standby_stalled : {false, true}) {
    RobotOptions options = make_test_options();
    options.horizon = 3s;
    ScriptedCluster cluster(options);
    cluster.run_for(3s);
    cluster.brains[0].schedule.set_planned_hold_time_ms(30);
    cluster.brains[0].hold_time = 900ms;
    cluster.brains[0].is_stalled = true;
    cluster.brains[1].is_stalled = is_standby_stalled;
    cluster.brains[1].has_capacity = false;
    cluster.run_for(800ms);
    EXPECT_EQ(cluster.get_status().owner_id, BrainId{is_standby_stalled ? 0U : 1U});
    for (const SentMessage& sync : cluster.find_messages(kSyncCase)) {
      EXPECT_EQ(sync.message.sync_request().link().path_fault(), proto::PATH_FAULT_NONE);
    }
  }
}

TEST(RecoveryDeadlineTest, SingleLossesAtALowRateMoveNoRobot) {
  RobotOptions options = make_long_horizon_options();
  options.rate_hz = 2;
  ScriptedCluster cluster(options);
  cluster.link_delay = 80ms;
  cluster.brains[0].hold_time = 250ms;
  cluster.brains[0].schedule.set_period_ns(Duration{500ms}.count());
  cluster.brains[0].schedule.set_active_period_ns(Duration{500ms}.count());
  cluster.brains[0].schedule.set_expected_hold_time_ns(Duration{250ms}.count());
  cluster.run_for(5s);
  cluster.brains[0].loses_request = [](const proto::ChunkRequest& request) {
    return request.sequence() % 5 == 0;
  };
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_status().counters.owner_change_count, 0);
}

TEST(RecoveryDeadlineTest, AnOutageOfAnyLengthMovesNoRobot) {
  RobotOptions options = make_test_options();
  for (Duration duration = 50ms; duration < 1500ms; duration += 25ms) {
    options.horizon = duration % 50ms == 0ms ? 500ms : kRecoveryTimeLimit;
    ScriptedCluster cluster(options);
    cluster.brains[0].route_delay = 2ms;
    cluster.run_for(3s);
    cluster.is_link_up = false;
    cluster.run_for(duration);
    cluster.is_link_up = true;
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_status().owner_id, BrainId{0}) << duration / 1ms;
  }
}

TEST(RecoveryDeadlineTest, AReplyAfterAnOutageDoesNotCountTheRequestsThatItLost) {
  PathState path({}, /*max_jitter=*/50ms);
  const RobotTime start_time{1h};
  proto::ChunkRequest request;
  for (int index = 0; index < 3; ++index) {
    request.set_sequence(index + 1);
    path.record_request(start_time + index * 1s, request, /*max_pacing_time=*/0ns);
  }
  path.record_reply(start_time + 2s, /*sequence=*/1, {}, /*is_chunk=*/true);
  EXPECT_EQ(path.get_unconfirmed_request_time(start_time), start_time + 1s);
  EXPECT_EQ(path.get_unconfirmed_request_time(start_time + 2s), start_time + 2s);
  EXPECT_EQ(path.get_unconfirmed_request_time(RobotTime::max()), RobotTime::max());
}

TEST(RecoveryDeadlineTest, ALinkThatPassesOnlyTheMinimumSizeGetsItWithinTheFailoverTime) {
  RobotOptions options = make_long_horizon_options();
  options.observation_bytes = kNominalFrameBytes;
  options.min_observation_bytes = kMinFrameBytes;
  ScriptedCluster cluster(options);
  cluster.run_for(40s);
  ASSERT_EQ(cluster.get_status().observation_budget_bytes, kNominalFrameBytes);
  for (ScriptedBrain& brain : cluster.brains) {
    brain.loses_request = [](const proto::ChunkRequest& /*request*/) { return true; };
  }
  cluster.run_for(kMaxFailoverTime);
  EXPECT_EQ(cluster.get_status().observation_budget_bytes, kMinFrameBytes);
  for (ScriptedBrain& brain : cluster.brains) {
    brain.loses_request = nullptr;
  }
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_status().observation_budget_bytes, kNominalFrameBytes);
}

TEST(RecoveryDeadlineTest, TheFirstRequestOnALongRouteHasACopy) {
  ScriptedCluster cluster(make_long_horizon_options());
  cluster.link_delay = 150ms;
  cluster.is_link_up = false;
  cluster.run_for(1s);
  cluster.is_link_up = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.find_messages(kRequestCase).at(0).message.chunk_request().extra_reply_count(),
            1);
}

TEST(RecoveryDeadlineTest, ALateChunkInFallbackIsReplacedAlthoughARequestIsInFlight) {
  ScriptedCluster cluster(make_long_horizon_options());
  cluster.link_delay = 60ms;
  cluster.run_for(3s);
  cluster.get_core().notify_scene_change();
  cluster.brains[0].modify_reply = [is_first = true](const proto::ChunkRequest& request,
                                                     proto::DownlinkMessage& reply) mutable {
    if (request.scene_version() == 1 && std::exchange(is_first, false)) {
      reply.mutable_chunk()->set_start_delay_ns(Duration{100ms}.count());
    }
  };
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_status().counters.late_chunk_count > 0; }));
  const RobotTime arrival_time = cluster.get_time();
  cluster.run_for(5ms);
  EXPECT_EQ(cluster.find_messages(kRequestCase, arrival_time - 5ms).size(), 1);
}

TEST(RecoveryDeadlineTest, ABootFollowsARoamingGapPromptly) {
  for (Duration duration = 100ms; duration < 400ms; duration += 30ms) {
    ScriptedCluster cluster;
    cluster.is_link_up = false;
    cluster.run_for(duration);
    cluster.is_link_up = true;
    cluster.run_for(190ms);
    EXPECT_NE(cluster.get_status().epoch, Epoch{}) << duration / 1ms;
  }
}

}  // namespace
}  // namespace fleetbrain

#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using proto::GoLocal;

// With one request a second and a horizon of 2 s, P4 leaves a second for all that follows a
// request.
class RecoveryTest : public testing::Test {
 protected:
  static RobotOptions make_options() {
    RobotOptions options = make_test_options();
    options.rate_hz = 1;
    options.horizon = 2s;
    return options;
  }

  // A chunk that ends at rest is valid for the whole horizon.
  RecoveryTest() { cluster.arm_goal = 0; }

  void wait_for_request() {
    const RobotTime time = cluster.get_time() + 1ns;
    ASSERT_TRUE(
        cluster.run_until([&] { return !cluster.find_messages(kRequestCase, time).empty(); }));
  }

  bool wait_for_failover(Duration timeout) {
    return cluster.run_until([&] { return cluster.get_status().owner_id == BrainId{1}; }, timeout);
  }

  ScriptedCluster cluster{make_options()};
};

TEST_F(RecoveryTest, OwnerThatFailsAfterItsProbeRepliesIsLeftWithinARoundTrip) {
  cluster.link_delay = 150ms;
  cluster.brains[0].hold_time = 400ms;
  cluster.run_for(10s);
  wait_for_request();
  cluster.run_for(500ms);
  ASSERT_EQ(cluster.get_status().owner_id, BrainId{0});
  cluster.brains[0].is_silent = true;
  cluster.get_core().notify_scene_change();
  EXPECT_TRUE(wait_for_failover(400ms));
}

TEST_F(RecoveryTest, FailedFirstOwnerOnALongRouteIsLeftWithinTwoRoundTrips) {
  cluster.link_delay = 150ms;
  cluster.brains[0].is_silent = true;
  wait_for_request();
  EXPECT_TRUE(wait_for_failover(600ms));
}

TEST(CopyTest, IdleRobotWithCoverageForARetrySendsNoCopies) {
  for (const ActivityMode mode : {ActivityMode::kForceIdle, ActivityMode::kForceActive}) {
    RobotOptions options = make_test_options();
    options.horizon = 1s;
    ScriptedCluster cluster(options);
    cluster.arm_goal = 0;
    cluster.link_delay = 80ms;
    cluster.get_core().set_activity_mode(mode);
    cluster.run_for(6s);
    EXPECT_EQ(
        cluster.find_messages(kRequestCase).back().message.chunk_request().extra_reply_count(),
        mode == ActivityMode::kForceActive ? 1 : 0);
  }
}

TEST_F(RecoveryTest, RoutineChecksOnALongRouteTakeFewProbes) {
  cluster.link_delay = 150ms;
  cluster.run_for(10s);
  const RobotTime start_time = cluster.get_time();
  cluster.run_for(10s);
  const std::size_t probe_count = cluster.find_messages(kProbeCase, start_time).size();
  EXPECT_GT(probe_count, 0);
  EXPECT_LE(probe_count, 12 * cluster.find_messages(kRequestCase, start_time).size());
}

TEST_F(RecoveryTest, ChunkRunsAfterARefusalFromASecondCopyOfTheOwner) {
  cluster.run_for(3s);
  cluster.brains[0].modify_reply = [&](const auto& /*request*/, const auto& response) {
    proto::DownlinkMessage refusal = response;
    refuse_request(refusal, GoLocal::REASON_DEADLINE, 500ms);
    refusal.mutable_go_local()->set_is_link_fault(true);
    cluster.send_to_robot(0, refusal, 1ms);
  };
  const RobotTime start_time = cluster.get_time();
  cluster.run_for(5s);
  EXPECT_GE(cluster.get_status().counters.go_local_count, 4);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(RecoveryTest, RefusedInputIsRetriedBeforeTheCoverageEnds) {
  cluster.run_for(3s);
  int refusal_count = 0;
  cluster.brains[0].modify_reply = [&](const auto& /*request*/, auto& response) {
    if (++refusal_count <= 2) {
      refuse_request(response, GoLocal::REASON_INPUT_REFUSED);
    }
  };
  const RobotTime start_time = cluster.get_time();
  cluster.run_for(4s);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(RecoveryTest, OwnerThatHoldsARequestWithoutReportingAStallIsLeft) {
  cluster.run_for(3s);
  cluster.brains[0].schedule.set_planned_hold_time_ms(30);
  cluster.brains[0].hold_time = 5s;
  wait_for_request();
  EXPECT_FALSE(wait_for_failover(900ms));
  EXPECT_TRUE(wait_for_failover(300ms));
}

TEST_F(RecoveryTest, OutageDoesNotCountAsTheOwnersHoldTime) {
  cluster.brains[0].hold_time = 300ms;
  cluster.run_for(3s);
  for (Duration outage = 2s; outage < 3s; outage += 110ms) {
    cluster.is_link_up = false;
    cluster.run_for(outage);
    cluster.is_link_up = true;
    ASSERT_FALSE(wait_for_failover(2s));
  }
}

TEST(OutageTest, OwnerThatFailedMeanwhileIsLeftSoonAfterTheOutage) {
  for (Duration outage = 2s; outage < 3s; outage += 37ms) {
    ScriptedCluster cluster;
    cluster.run_for(10s);
    cluster.is_link_up = false;
    cluster.brains[0].is_silent = true;
    cluster.run_for(outage);
    cluster.is_link_up = true;
    cluster.run_for(220ms);
    EXPECT_EQ(cluster.get_status().owner_id, BrainId{1}) << outage.count();
  }
}

TEST_F(RecoveryTest, NewStandbyThatHasJustRepliedNeedsNoProbeAfterTheOwnerFailed) {
  cluster.link_delay = 150ms;
  cluster.run_for(10s);
  cluster.brains[0].is_silent = cluster.brains[1].is_silent = cluster.brains[3].is_silent = true;
  bool is_granted = false;
  cluster.modify_sync_reply = [&](const proto::SyncRequest& request, proto::SyncReply& reply) {
    if (request.owner_unusable() && !std::exchange(is_granted, true)) {
      *reply.mutable_standby_grant() = cluster.issue_grant(2);
    }
  };
  ASSERT_TRUE(cluster.run_until([&] { return is_granted; }, 5s));
  cluster.run_for(160ms);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{2});
}

TEST_F(RecoveryTest, ShedRobotTellsTheLedgerWhileItsChunkRuns) {
  cluster.run_for(3s);
  cluster.brains[0].modify_reply = [](const auto& /*request*/, auto& response) {
    refuse_request(response, GoLocal::REASON_SHED, 400ms);
  };
  wait_for_request();
  cluster.run_for(300ms);
  ASSERT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
  EXPECT_EQ(cluster.find_messages(kSyncCase).back().message.sync_request().control_state(),
            proto::SyncRequest::CONTROL_STATE_REFUSED);
}

}  // namespace
}  // namespace fleetbrain

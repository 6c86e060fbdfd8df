#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using FailoverTest = RobotFixture;

TEST(FailoverPhaseTest, SilentOwnerCostsNoFallbackTickAtAnyPhase) {
  for (Duration offset = 0ms; offset < 100ms; offset += 7ms) {
    ScriptedCluster cluster;
    cluster.run_for(1s + offset);
    const RobotTime fault_time = cluster.get_time();
    cluster.brains[0].is_silent = true;
    cluster.is_ledger_available = false;
    cluster.run_for(2s);
    EXPECT_EQ(cluster.count_fallback_ticks(fault_time), 0);
    EXPECT_EQ(cluster.ticks.back().epoch, Epoch{2});
    const std::vector<SentMessage> requests = cluster.find_messages(kRequestCase);
    const auto first_request = std::ranges::find(requests, 1, &SentMessage::brain_index);
    EXPECT_TRUE(first_request->message.chunk_request().is_failover());
    EXPECT_FALSE(requests.back().message.chunk_request().is_failover());
  }
}

TEST_F(FailoverTest, CongestedLinkGetsFewerProbesThanRequests) {
  const Duration usual_delay = std::exchange(cluster.link_delay, 400ms);
  cluster.run_for(1500ms);
  const RobotTime congested_time = cluster.get_time();
  cluster.run_for(4s);
  EXPECT_LT(cluster.find_messages(kProbeCase, congested_time).size(),
            cluster.find_messages(kRequestCase, congested_time).size());
  cluster.link_delay = usual_delay;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
}

// With a queue for each flow, only the owner's probes wait behind a slow transfer.
TEST_F(FailoverTest, OwnerWithATransferInProgressHasNotFailed) {
  proto::DownlinkMessage fragmented_message;
  fragmented_message.mutable_go_local()->mutable_detail()->resize(3000);
  cluster.brains[0].is_silent = true;
  for (int index = 0; index < 15; ++index) {
    cluster.send_to_robot(0, fragmented_message, 0ms);
    cluster.run_for(kProgressInterval);
  }
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
  cluster.run_for(300ms);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
}

TEST_F(FailoverTest, AdoptionIsReportedAndTheNewStandbyIsUsed) {
  cluster.modify_sync_reply = [&](const proto::SyncRequest& request, proto::SyncReply& reply) {
    if (request.adopted_epoch() == 2 && request.standby_epoch() == 0) {
      *reply.mutable_standby_grant() = cluster.issue_grant(2);
    }
  };
  cluster.brains[0].is_silent = true;
  cluster.run_for(1s);
  cluster.brains[1].is_silent = true;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{2});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(FailoverTest, OnlyTheOwnersFailureMovesTheRobotAndItsTrialsMoveWithIt) {
  using proto::GoLocal;
  for (const auto& [reason, expected_owner] :
       {std::pair{GoLocal::REASON_INPUT_REFUSED, 0U}, std::pair{GoLocal::REASON_QUARANTINED, 0U},
        std::pair{GoLocal::REASON_DEADLINE, 0U}, std::pair{GoLocal::REASON_POLICY_FAILURE, 1U}}) {
    cluster.brains[0].modify_reply = [refusal = reason](const auto& /*request*/, auto& response) {
      refuse_request(response, refusal);
      response.mutable_go_local()->set_is_link_fault(refusal == GoLocal::REASON_DEADLINE);
      response.mutable_go_local()->mutable_schedule()->set_trial_count(8);
    };
    cluster.run_for(2s);
    EXPECT_EQ(cluster.get_status().owner_id, BrainId{expected_owner}) << reason;
  }
  const std::vector<SentMessage> requests = cluster.find_messages(kRequestCase);
  const auto first_request = std::ranges::find(requests, 1, &SentMessage::brain_index);
  ASSERT_NE(first_request, requests.end());
  EXPECT_EQ(first_request->message.chunk_request().trial_count(), 8);
  EXPECT_FALSE(requests.back().message.chunk_request().has_trial_count());
}

TEST_F(FailoverTest, ZombieChunksAreFencedAndDoNotDisplaceTheOwners) {
  cluster.brains[0].is_silent = true;
  cluster.brains[1].modify_reply = [&](const auto& /*request*/, const auto& response) {
    proto::DownlinkMessage forged = response;
    forged.mutable_chunk()->set_epoch(1);
    forged.mutable_chunk()->set_brain_id(0);
    cluster.send_to_robot(0, forged, 1ms);
    forged.mutable_chunk()->set_epoch(7);  // An epoch that the robot does not hold.
    cluster.send_to_robot(0, forged, 2ms);
  };
  cluster.run_for(3s);
  EXPECT_GT(cluster.get_status().counters.fenced_chunk_count, 20);
  EXPECT_EQ(cluster.ticks.back().epoch, Epoch{2});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(FailoverTest, OutageKeepsTheOwnerAndEndsWithinTheGraceTime) {
  cluster.is_ledger_available = false;
  for (const Duration outage : {50ms, 130ms, 300ms, 470ms, 1000ms, 5030ms}) {
    const RobotTime outage_time = cluster.get_time();
    cluster.is_link_up = false;
    cluster.run_for(outage);
    cluster.is_link_up = true;
    const RobotTime recovery_time = cluster.get_time();
    cluster.run_for(1s);
    EXPECT_EQ(cluster.count_fallback_ticks(outage < 200ms ? outage_time : recovery_time + 220ms), 0)
        << outage.count();
    EXPECT_EQ(cluster.get_status().epoch, Epoch{1});
  }
  for (const SentMessage& sent : cluster.find_messages(kSyncCase)) {
    EXPECT_FALSE(sent.message.sync_request().owner_unusable());
    EXPECT_FALSE(sent.message.sync_request().standby_unusable());
  }
}

TEST_F(FailoverTest, LongOutageSendsFewProbesAndNoLargeObservation) {
  cluster.observation_bytes = 64 << 10;
  cluster.is_link_up = false;
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.find_messages(kRequestCase, start_time + 400ms).empty());
  EXPECT_LE(cluster.find_messages(kProbeCase, start_time + 3s).size(), 2 * 41);
  cluster.is_link_up = true;
  cluster.run_for(250ms);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
}

TEST_F(FailoverTest, AsksTheLedgerThroughASeedWhenBothBrainsAreSilent) {
  cluster.modify_sync_reply = [&](const proto::SyncRequest& request, proto::SyncReply& reply) {
    if (request.owner_unusable() && request.standby_unusable()) {
      *reply.mutable_active_grant() = cluster.issue_grant(3);
    }
  };
  cluster.brains[0].is_silent = cluster.brains[1].is_silent = true;
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{3});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time + 1500ms), 0);
}

TEST_F(FailoverTest, LedgerMovesARobotOnlyAfterItsTrials) {
  cluster.brains[0].schedule.set_trial_count(1);
  cluster.brains[1].has_capacity = true;
  cluster.run_for(500ms);
  cluster.modify_sync_reply = [](const proto::SyncRequest& /*request*/, proto::SyncReply& reply) {
    reply.set_move_to_standby(true);
  };
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
  cluster.brains[0].schedule.set_trial_count(0);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
}

TEST_F(FailoverTest, OptionalHandoverNeedsCapacity) {
  cluster.brains[0].schedule.set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  cluster.brains[0].schedule.set_load(1.25F);
  cluster.brains[1].has_capacity = false;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
  EXPECT_EQ(cluster.find_messages(kProbeCase).back().message.probe().owner_load(), 1.25F);
  cluster.brains[1].has_capacity = true;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(FailoverTest, RequiredHandoverWaitsForALiveStandby) {
  cluster.brains[0].schedule.set_handover(proto::RequestSchedule::HANDOVER_REQUIRED);
  cluster.brains[1].is_silent = true;
  cluster.brains[1].has_capacity = false;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
  EXPECT_TRUE(cluster.find_messages(kSyncCase).back().message.sync_request().standby_unusable());
  cluster.brains[1].is_silent = false;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(FailoverTest, LeavesAnOwnerThatRepliesOnlyProbes) {
  cluster.brains[0].replies_to_requests = false;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  // Telling this from packet loss takes three requests, which is about one 500 ms horizon.
  EXPECT_LE(cluster.count_fallback_ticks(start_time), 5);
}

TEST_F(FailoverTest, RebootWithABlankDiskRaisesEpochAndSequence) {
  const TickRecord before = cluster.ticks.back();
  cluster.reboot_robot();
  cluster.run_for(300ms);
  EXPECT_GT(cluster.ticks.back().epoch, before.epoch);
  EXPECT_EQ(get_boot_count(cluster.ticks.back().sequence), BootCount{2});
}

TEST_F(FailoverTest, FencedBootStopsPermanently) {
  cluster.modify_sync_reply = [](const auto& /*request*/, proto::SyncReply& reply) {
    reply.set_boot_status(proto::SyncReply::BOOT_STATUS_FENCED);
  };
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_status().state == SessionState::kFenced; }));
  const RobotTime fence_time = cluster.get_time();
  cluster.modify_sync_reply = nullptr;
  cluster.run_for(3s);
  EXPECT_GE(cluster.count_fallback_ticks(fence_time), 600);
  EXPECT_LT(cluster.sent_messages.back().time, fence_time + 1s);
}

TEST_F(FailoverTest, BootsAgainWithoutStoppingWhenTheLedgerWasRestored) {
  cluster.modify_sync_reply = [](const proto::SyncRequest& request, proto::SyncReply& reply) {
    if (request.sync_id() >> 32 == 1) {
      reply.set_boot_status(proto::SyncReply::BOOT_STATUS_UNKNOWN);
    }
  };
  cluster.run_for(3s);
  EXPECT_EQ(get_boot_count(cluster.ticks.back().sequence), BootCount{2});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(FailoverTest, FailureReportsGoOnlyToTheSeedThatReplies) {
  cluster.run_for(1s);
  cluster.is_ledger_available = false;
  cluster.brains[0].is_silent = cluster.brains[1].is_silent = cluster.brains[2].is_silent = true;
  cluster.run_for(300ms);
  const RobotTime detection_time = cluster.get_time();
  cluster.run_for(2s);
  const std::vector<SentMessage> syncs = cluster.find_messages(kSyncCase, detection_time);
  EXPECT_GE(syncs.size(), 10);
  for (const SentMessage& sent : syncs) {
    EXPECT_EQ(sent.brain_index, 3);
    EXPECT_TRUE(sent.message.sync_request().owner_unusable());
  }
}

}  // namespace
}  // namespace fleetbrain

#include "protocol/recovery_limit.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kCameraBytes = 12'000;

bool match_all_requests(const proto::ChunkRequest& /*request*/) { return true; }

// A camera arm with the default horizon, whose ledger names the next brain as each new standby.
class PathFaultTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.observation_bytes = kCameraBytes;
    cluster.modify_sync_reply = [&](const proto::SyncRequest& request, proto::SyncReply& reply) {
      const RobotStatus status = cluster.get_status();
      if (request.standby_epoch() == 0 || request.standby_unusable()) {
        do {
          standby_index = (standby_index + 1) % brain_count;
        } while (standby_index == status.owner_id.value);
        *reply.mutable_standby_grant() = cluster.issue_grant(standby_index);
      }
      reply.set_move_to_standby(requests_moves && status.standby_id == BrainId{0});
    };
    cluster.run_for(3s);
    start_time = cluster.get_time();
  }

  [[nodiscard]] std::uint64_t count_owner_changes() const {
    return cluster.get_status().counters.owner_change_count;
  }
  [[nodiscard]] proto::LinkReport get_link_report() const {
    return cluster.find_messages(kSyncCase).back().message.sync_request().link();
  }

  ScriptedCluster cluster{[] {
    RobotOptions options = make_test_options();
    options.horizon = 800ms;
    return options;
  }()};
  RobotTime start_time;
  std::uint32_t brain_count = 4;
  std::uint32_t standby_index = 1;
  bool requests_moves = false;
};

TEST_F(PathFaultTest, LostRequestsMoveTheRobotWithoutFallbackOrDegradation) {
  cluster.brains[0].loses_request = match_all_requests;
  cluster.run_for(2500ms);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
  EXPECT_EQ(get_link_report().degradation(), proto::LINK_DEGRADATION_NONE);
}

TEST_F(PathFaultTest, WorkingCameraArmAsksForACopyOfEachChunkOnAnIdleLink) {
  cluster.run_for(60s);
  const proto::ChunkRequest request =
      cluster.find_messages(kRequestCase).back().message.chunk_request();
  ASSERT_NE(request.activity(), proto::ACTIVITY_IDLE);
  EXPECT_EQ(request.extra_reply_count(), 1);
}

TEST_F(PathFaultTest, LostChunksMoveTheRobotWithoutFallback) {
  cluster.brains[0].loses_chunk = match_all_requests;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(PathFaultTest, LateChunksMoveTheRobot) {
  cluster.brains[0].modify_reply = [](const auto& /*request*/, proto::DownlinkMessage& reply) {
    refuse_request(reply, proto::GoLocal::REASON_DEADLINE);
    reply.mutable_go_local()->set_is_link_fault(true);
  };
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
}

TEST_F(PathFaultTest, AnOwnerThatOnlyReportsPendingRequestsIsLeft) {
  cluster.brains[0].schedule.set_planned_hold_time_ms(30);
  cluster.brains[0].hold_time = 1h;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
}

TEST_F(PathFaultTest, OccasionalLossesKeepTheOwner) {
  cluster.brains[0].loses_request = [](const proto::ChunkRequest& request) {
    return request.sequence() % 10 < 2;
  };
  cluster.run_for(20s);
  EXPECT_EQ(count_owner_changes(), 0);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(PathFaultTest, APathThatLosesMoreProbesThanTheStandbysIsLeft) {
  int probe_count = 0;
  cluster.brains[0].loses_request = [](const proto::ChunkRequest& request) {
    return request.sequence() % 2 == 0;
  };
  cluster.brains[0].loses_probe = [&] { return ++probe_count % 2 == 0; };
  cluster.brains[1].loses_probe = [&] { return probe_count % 2 == 1; };
  cluster.run_for(6s);
  ASSERT_EQ(count_owner_changes(), 0);
  cluster.brains[1].loses_probe = nullptr;
  cluster.run_for(6s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(PathFaultTest, TheRobotPassesTwoBadPathsWithinTheRecoveryLimit) {
  cluster.brains[0].loses_request = cluster.brains[1].loses_request = match_all_requests;
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{2});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time + kRecoveryTimeLimit), 0);
}

TEST_F(PathFaultTest, AFullStandbyIsBetterThanAPathWithoutChunks) {
  cluster.brains[0].loses_request = match_all_requests;
  cluster.brains[1].has_capacity = false;
  cluster.run_for(kRecoveryTimeLimit);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
}

TEST_F(PathFaultTest, TheLedgerCannotMoveTheRobotBackDuringThePenalty) {
  brain_count = 2;
  cluster.brains[0].loses_request = match_all_requests;
  cluster.run_for(2s);
  requests_moves = true;
  cluster.run_for(25s);
  EXPECT_EQ(count_owner_changes(), 1);
  EXPECT_LE(cluster.get_status().standby_epoch, Epoch{5});
  cluster.brains[0].loses_request = nullptr;
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
}

TEST_F(PathFaultTest, AStandbyWithAFailedPathIsReplaced) {
  standby_index = 3;
  cluster.brains[0].loses_request = match_all_requests;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().standby_id, BrainId{2});
}

TEST_F(PathFaultTest, AFaultOfAllPathsBacksOffAndIsNotReportedAsCongestion) {
  for (ScriptedBrain& brain : cluster.brains) {
    brain.loses_request = match_all_requests;
  }
  cluster.run_for(30s);
  EXPECT_LE(count_owner_changes(), 3 + 30 / 2);
  EXPECT_LE(cluster.find_messages(kRequestCase, start_time).size(), 300);
  EXPECT_EQ(get_link_report().path_fault(), proto::PATH_FAULT_LOST_REQUESTS);
  EXPECT_EQ(get_link_report().degradation(), proto::LINK_DEGRADATION_NONE);
  EXPECT_NE(cluster.get_status().refusal.find("passes probes, but loses requests"),
            std::string::npos);
  for (ScriptedBrain& brain : cluster.brains) {
    brain.loses_request = nullptr;
  }
  cluster.run_for(kRecoveryTimeLimit);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
  EXPECT_EQ(cluster.get_status().refusal, "");
}

TEST_F(PathFaultTest, ARobotWhosePathsHaveAllFailedFindsTheOneThatRecovers) {
  brain_count = 3;
  BrainId previous_owner_id;
  bool names_third_brain = false;
  cluster.modify_sync_reply = [&, choose_next_brain = cluster.modify_sync_reply](
                                  const proto::SyncRequest& request, proto::SyncReply& reply) {
    // The ledger first names the brain that the robot has just left, or else the third one.
    if (const BrainId owner_id = cluster.get_status().owner_id; owner_id != previous_owner_id) {
      const std::uint32_t left_index = std::exchange(previous_owner_id, owner_id).value;
      standby_index =
          (names_third_brain ? 3 - left_index - owner_id.value : left_index) + brain_count - 1;
    }
    choose_next_brain(request, reply);
  };
  for (std::uint32_t index = 0; index < 4; ++index) {
    names_third_brain = index >= 2;
    for (ScriptedBrain& brain : cluster.brains) {
      brain.loses_request = match_all_requests;
    }
    cluster.run_for(15s);
    const RobotStatus status = cluster.get_status();
    const std::uint32_t recovered_index = (status.owner_id.value + 1 + index % 2) % brain_count;
    cluster.brains.at(recovered_index).loses_request = nullptr;
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_status().owner_id, BrainId{recovered_index});
    EXPECT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
  }
}

TEST_F(PathFaultTest, TheFirstChunkOfADistantStandbyIsInTime) {
  cluster.brains[1].route_delay = 40ms;
  cluster.brains[0].is_silent = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(cluster.get_status().counters.late_chunk_count, 0);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(PathFaultTest, TheDistanceOfTheStandbyIsNoQueue) {
  cluster.brains[1].route_delay = 70ms;
  cluster.is_ledger_available = false;
  cluster.brains[0].is_silent = true;
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
  EXPECT_EQ(cluster.get_status().period, 100ms);
  EXPECT_EQ(get_link_report().queueing_delay_us(), 0);
}

TEST_F(PathFaultTest, AnOwnerAtItsPacketLimitGetsNoCopiesAndFewRetries) {
  cluster.observation_bytes = 0;
  cluster.brains[0].schedule.set_is_at_packet_limit(true);
  cluster.brains[0].loses_request = [](const proto::ChunkRequest& request) {
    return request.sequence() % 4 == 0;
  };
  cluster.run_for(1s);
  start_time = cluster.get_time();
  cluster.run_for(10s);
  const std::vector<SentMessage> requests = cluster.find_messages(kRequestCase, start_time);
  EXPECT_LE(requests.size(), 110);
  EXPECT_LE(cluster.find_messages(kProbeCase, start_time).size(), 2 * 28);
  for (const SentMessage& sent : requests) {
    ASSERT_EQ(sent.message.chunk_request().extra_reply_count(), 0);
  }
}

TEST_F(PathFaultTest, AnOptionalMoveWaitsForTheReplyToATrial) {
  ScriptedBrain& owner = cluster.brains[0];
  owner.schedule.set_trial_count(1);
  owner.schedule.set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  owner.hold_time = 150ms;  // Each reply then arrives after the next request.
  cluster.run_for(2s);
  EXPECT_EQ(count_owner_changes(), 0);
  owner.schedule.set_trial_count(0);
  cluster.run_for(1s);
  EXPECT_EQ(count_owner_changes(), 1);
}

TEST_F(PathFaultTest, LostSmallRequestsRaiseTheEvidenceForAFailover) {
  cluster.observation_bytes = 0;
  cluster.brains[0].loses_request = [](const proto::ChunkRequest& request) {
    return request.sequence() % 3 == 0;
  };
  cluster.run_for(10s);
  const RobotTime fault_time = cluster.get_time();
  cluster.brains[0].is_silent = true;
  ASSERT_TRUE(cluster.run_until([&] { return count_owner_changes() == 1; }));
  EXPECT_GE(cluster.find_messages(kProbeCase, fault_time).size(), 2 * 8);
}

}  // namespace
}  // namespace fleetbrain

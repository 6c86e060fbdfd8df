#include "protocol/sync_delays.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using SyncTimingTest = RobotFixture;

TEST_F(SyncTimingTest, RetryOfPeriodicSyncAllowsForBatchingAndIsNotPeriodic) {
  cluster.is_ledger_available = false;
  cluster.run_for(2s);
  const std::vector<SentMessage> syncs = cluster.find_messages(kSyncCase, start_time);
  ASSERT_GE(syncs.size(), 2);
  EXPECT_TRUE(syncs[0].message.sync_request().is_periodic());
  EXPECT_GT(syncs[1].time - syncs[0].time, kMaxSyncForwardingDelay + kMaxSyncProposalDelay);
  EXPECT_FALSE(syncs[1].message.sync_request().is_periodic());
}

TEST_F(SyncTimingTest, PeriodicSyncsTravelWithRequests) {
  cluster.run_for(20s);
  const std::vector<SentMessage> requests = cluster.find_messages(kRequestCase, start_time);
  const std::vector<SentMessage> syncs = cluster.find_messages(kSyncCase, start_time);
  EXPECT_NEAR(static_cast<double>(syncs.size()), 20, 2);
  for (const SentMessage& sync : syncs) {
    EXPECT_EQ(std::ranges::count(requests, sync.time, &SentMessage::time), 1);
  }
}

TEST_F(SyncTimingTest, SyncAfterAChangeIsNotPeriodic) {
  cluster.get_core().set_accepting_tasks(false);
  cluster.run_for(10ms);
  const std::vector<SentMessage> syncs = cluster.find_messages(kSyncCase, start_time);
  ASSERT_EQ(syncs.size(), 1);
  EXPECT_FALSE(syncs[0].message.sync_request().is_periodic());
}

TEST_F(SyncTimingTest, IgnoresAnAssignmentThatALaterSyncHasDeclined) {
  cluster.link_delay = 20ms;
  bool has_assigned = false;
  cluster.modify_sync_reply = [&](const proto::SyncRequest& request, proto::SyncReply& reply) {
    if (request.accepts_task()) {
      reply.mutable_assignment()->mutable_key()->set_task_id("a");
      reply.mutable_assignment()->mutable_key()->set_attempt(1);
      has_assigned = true;
      cluster.get_core().set_accepting_tasks(false);
    }
  };
  cluster.run_for(2s);
  ASSERT_TRUE(has_assigned);
  EXPECT_EQ(std::ranges::count(cluster.ticks, PickState::kAssigned, &TickRecord::pick_state), 0);
}

// The slow start of large requests leaves no spare airtime.
TEST(SharedAccessTest, TaskIsAcknowledgedWithARequestAndThePermitIsRequestedAtOnce) {
  RobotOptions options = make_test_options();
  options.observation_bytes = 60'000;
  options.min_observation_bytes = 5'000;
  ScriptedCluster cluster(options);
  cluster.observation_bytes = 5'000;
  cluster.run_for(2s);
  cluster.assign_task("a");
  ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  cluster.run_for(200ms);
  const std::vector<SentMessage> syncs = cluster.find_messages(kSyncCase);
  const auto acknowledgement = std::ranges::find_if(
      syncs, [](const auto& sent) { return sent.message.sync_request().has_current_attempt(); });
  ASSERT_NE(acknowledgement, syncs.end());
  EXPECT_TRUE(acknowledgement->message.sync_request().allows_deferred_reply());
  EXPECT_EQ(std::ranges::count(cluster.find_messages(kRequestCase), acknowledgement->time,
                               &SentMessage::time),
            1);

  cluster.get_core().request_permit();
  cluster.run_for(15ms);
  const proto::SyncRequest sync = cluster.find_messages(kSyncCase).back().message.sync_request();
  EXPECT_TRUE(sync.requests_permit());
  EXPECT_FALSE(sync.allows_deferred_reply());
}

TEST(LinkReportTest, ArmWithoutAControlLoopReportsNoCongestion) {
  RobotOptions options = make_test_options();
  options.observation_bytes = 30'000;
  options.min_observation_bytes = 5'000;
  ScriptedCluster cluster(options);
  cluster.observation_bytes = 5'000;
  for (const bool runs_ticks : {false, true, false}) {
    cluster.runs_ticks = runs_ticks;
    cluster.run_for(4s);
    EXPECT_EQ(cluster.find_messages(kSyncCase).back().message.sync_request().link().degradation() !=
                  proto::LINK_DEGRADATION_NONE,
              runs_ticks);
  }
}

}  // namespace
}  // namespace fleetbrain

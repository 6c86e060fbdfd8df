#include <gmock/gmock.h>

#include "robot/picks/outcome_journal.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

class PickTest : public RobotFixture {
 protected:
  void SetUp() override {
    RobotFixture::SetUp();
    cluster.assign_task("t1");
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  }

  void expect_only_outcome(proto::Outcome::Kind expected_kind) {
    cluster.run_for(1500ms);
    ASSERT_FALSE(cluster.saved_outcomes.empty());
    for (const proto::Outcome& outcome : cluster.saved_outcomes) {
      EXPECT_EQ(outcome.key().task_id(), "t1");
      EXPECT_EQ(outcome.kind(), expected_kind);
    }
    EXPECT_EQ(cluster.get_status().unsaved_outcome_count, 0);
  }
};

TEST_F(PickTest, GripperStaysOpenWithoutAPermit) {
  cluster.permit_duration = 0s;
  EXPECT_EQ(move_gripper(0.02), kOpenWidth);
  ASSERT_TRUE(cluster.get_core().request_permit());
  EXPECT_EQ(move_gripper(0.02), kOpenWidth);
  EXPECT_FALSE(cluster.get_core().use_permit(cluster.get_time()));
  EXPECT_FALSE(cluster.get_core().report_outcome(PickOutcome::kPicked));
}

TEST_F(PickTest, GripperMovesOneItemPerPermit) {
  cluster.measure_joints = [](const JointTarget& state) {
    state.positions[kGripperJoint] = std::max(state.positions[kGripperJoint], 0.04);
  };
  cluster.permit_duration = 60s;
  obtain_permit();
  EXPECT_NEAR(move_gripper(0.02), 0.02, 1e-4);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kGrasping);
  EXPECT_NEAR(move_gripper(0.07), 0.07, 1e-4);
  EXPECT_NEAR(move_gripper(0.02), 0.07, 1e-4);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kPermitSpent);
  EXPECT_TRUE(cluster.get_core().report_outcome(PickOutcome::kPicked));
  EXPECT_FALSE(cluster.get_core().report_outcome(PickOutcome::kFailed));
  expect_only_outcome(proto::Outcome::KIND_PICKED);
}

TEST_F(PickTest, ChunkPlannedWithoutThePermitCannotGrasp) {
  move_gripper(0.02);
  obtain_permit();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.ticks.back().gripper_width < kOpenWidth; }));
  for (const SentMessage& sent : cluster.find_messages(kRequestCase)) {
    if (sent.message.chunk_request().sequence() == cluster.ticks.back().sequence.value) {
      EXPECT_TRUE(sent.message.chunk_request().task().has_permit());
      EXPECT_EQ(sent.message.chunk_request().task().payload(), R"({"bin":3})");
      return;
    }
  }
  FAIL() << "no request has the running sequence";
}

TEST_F(PickTest, UnusedPermitExpiresAndIsReturned) {
  obtain_permit();
  ASSERT_TRUE(cluster.run_until(PickState::kIdle));
  EXPECT_EQ(move_gripper(0.02), kOpenWidth);
  expect_only_outcome(proto::Outcome::KIND_PERMIT_UNUSED);
}

TEST_F(PickTest, PermitLifetimeCountsFromTheFirstRequest) {
  cluster.gripper_goal = 0.02;
  cluster.is_ledger_available = false;
  ASSERT_TRUE(cluster.get_core().request_permit());
  cluster.run_for(cluster.permit_duration);
  cluster.is_ledger_available = true;
  expect_only_outcome(proto::Outcome::KIND_PERMIT_UNUSED);
  EXPECT_EQ(cluster.ticks.back().gripper_width, kOpenWidth);
}

TEST_F(PickTest, ClosingStopsBeforeThePermitExpires) {
  cluster.permit_duration = 500ms;
  cluster.gripper_goal = 0;
  const RobotTime expiry = cluster.get_time() + cluster.permit_duration;
  obtain_permit();
  cluster.run_for(expiry - cluster.get_time() - 1ms);
  const double width = cluster.ticks.back().gripper_width;
  EXPECT_LT(width, kOpenWidth - 0.01);
  EXPECT_EQ(move_gripper(0), width);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kPermitSpent);
  EXPECT_TRUE(cluster.saved_outcomes.empty());
}

// A caller that holds no item at kPermitSpent reports kFailed, and the ledger requeues the task.
TEST_F(PickTest, PermitIsSpentOnlyOnceTheGripperHasStopped) {
  cluster.permit_duration = 500ms;
  cluster.gripper_goal = 0;
  obtain_permit();
  ASSERT_TRUE(cluster.run_until(PickState::kPermitSpent));
  const double width = cluster.ticks.back().gripper_width;
  EXPECT_GT(width, 0.001);
  EXPECT_EQ(move_gripper(0), width);
}

TEST_F(PickTest, GripperDoesNotCloseFurtherAfterAPauseBeyondTheExpiry) {
  cluster.gripper_goal = 0;
  cluster.arm_goal = cluster.ticks.back().arm_position;
  cluster.run_for(1s);
  obtain_permit();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.ticks.back().gripper_width < 0.06; }));
  const double width = cluster.ticks.back().gripper_width;
  cluster.runs_ticks = false;
  cluster.run_for(cluster.permit_duration);
  cluster.runs_ticks = true;
  EXPECT_EQ(move_gripper(0), width);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kPermitSpent);
}

TEST_F(PickTest, ExternalToolUsesThePermitOnce) {
  obtain_permit();
  EXPECT_TRUE(cluster.get_core().use_permit(cluster.get_time()));
  EXPECT_FALSE(cluster.get_core().use_permit(cluster.get_time()));
  EXPECT_EQ(move_gripper(0.02), kOpenWidth);
}

TEST_F(PickTest, CrashDirectlyAfterUsePermitInterruptsTheAttempt) {
  obtain_permit();
  ASSERT_TRUE(cluster.get_core().use_permit(cluster.get_time()));
  cluster.reboot_robot();
  EXPECT_TRUE(cluster.run_until(PickState::kInterrupted));
}

TEST_F(PickTest, PermitThatCannotBeJournaledIsReturnedUnused) {
  cluster.is_disk_working = false;
  ASSERT_TRUE(cluster.get_core().request_permit());
  EXPECT_FALSE(cluster.run_until(PickState::kPermitted));
  expect_only_outcome(proto::Outcome::KIND_PERMIT_UNUSED);
}

TEST_F(PickTest, StatusNamesTheRuleThatRefusesAClosing) {
  const auto get_refusal = [this](double goal) {
    move_gripper(goal);
    return cluster.get_status().refusal;
  };
  EXPECT_THAT(get_refusal(0), testing::HasSubstr("rule no_permit"));
  cluster.permit_duration = 500ms;
  obtain_permit();
  EXPECT_THAT(get_refusal(0), testing::HasSubstr("rule permit_expired"));
  cluster.reboot_robot();
  EXPECT_THAT(get_refusal(0), testing::HasSubstr("rule interrupted"));
  cluster.get_core().settle_attempt(PickOutcome::kFailed);
  EXPECT_THAT(get_refusal(0), testing::HasSubstr("rule no_task"));
  EXPECT_EQ(get_refusal(kOpenWidth), "");
}

TEST_F(PickTest, WithdrawalAfterAPermitRequestIsReportedAsUnused) {
  cluster.assignment.reset();
  ASSERT_TRUE(cluster.get_core().request_permit());
  expect_only_outcome(proto::Outcome::KIND_PERMIT_UNUSED);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kIdle);
}

TEST_F(PickTest, PermittedAttemptSurvivesItsWithdrawal) {
  cluster.permit_duration = 60s;
  obtain_permit();
  cluster.assignment.reset();
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_core().report_outcome(PickOutcome::kUnknown));
  expect_only_outcome(proto::Outcome::KIND_UNKNOWN);
}

TEST_F(PickTest, FinishedAttemptIsNotRunAgainForALedgerThatForgotIt) {
  const proto::Assignment assignment = *cluster.assignment;
  obtain_permit();
  cluster.get_core().report_outcome(PickOutcome::kPicked);
  expect_only_outcome(proto::Outcome::KIND_PICKED);
  cluster.saved_outcomes.clear();
  cluster.assignment = assignment;
  expect_only_outcome(proto::Outcome::KIND_PICKED);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kIdle);
}

TEST_F(PickTest, ReplayedSyncReplyHasNoEffect) {
  proto::DownlinkMessage replayed;
  replayed.mutable_sync_reply()->set_sync_id(
      cluster.find_messages(kSyncCase).front().message.sync_request().sync_id());
  replayed.mutable_sync_reply()->set_boot_status(proto::SyncReply::BOOT_STATUS_FENCED);
  cluster.send_to_robot(0, replayed);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_status().state, SessionState::kCloud);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kAssigned);
}

TEST_F(PickTest, HighestMembershipSurvivesReboots) {
  std::uint64_t ledger_count = 0;
  std::uint64_t known_count = 0;
  cluster.modify_sync_reply = [&](const proto::SyncRequest& request, proto::SyncReply& reply) {
    known_count = request.known_membership().voter_change_count();
    reply.mutable_membership()->set_voter_change_count(ledger_count);
  };
  // The first reboot reads the appended record, and the second the rewritten journal.
  for (const std::uint64_t count : {4, 1, 2}) {
    ledger_count = count;
    known_count = 0;
    cluster.run_for(3s);
    EXPECT_EQ(known_count, 4);
    cluster.reboot_robot();
  }
}

TEST_F(PickTest, OutcomeSurvivesARebootWithATornTail) {
  obtain_permit();
  cluster.is_ledger_available = false;
  cluster.get_core().report_outcome(PickOutcome::kPicked);
  cluster.run_for(100ms);
  const std::string intact_journal = cluster.journal;
  cluster.journal += intact_journal.substr(0, 11);
  cluster.reboot_robot();
  cluster.run_for(100ms);
  EXPECT_FALSE(parse_journal(cluster.journal).is_damaged);
  EXPECT_EQ(parse_journal(cluster.journal).outcomes.size(), 1);
  cluster.is_ledger_available = true;
  expect_only_outcome(proto::Outcome::KIND_PICKED);
}

TEST_F(PickTest, RobotThatCrashesWithAPermitReportsTheAttempt) {
  obtain_permit();
  cluster.reboot_robot();
  proto::JournalCoverage coverage;
  cluster.modify_sync_reply = [&](const proto::SyncRequest& request, proto::SyncReply&) {
    coverage = request.coverage();
  };
  cluster.run_for(3s);
  EXPECT_EQ(coverage.open_attempt().task_id(), "t1");
  EXPECT_EQ(coverage.first_boot_count(), 1);
}

TEST_F(PickTest, FailedDiskBlocksNewTasksButNotTheReport) {
  obtain_permit();
  cluster.is_disk_working = false;
  cluster.get_core().report_outcome(PickOutcome::kFailed);
  expect_only_outcome(proto::Outcome::KIND_FAILED);
  cluster.assign_task("t2");
  EXPECT_FALSE(cluster.run_until(PickState::kAssigned));
  EXPECT_TRUE(cluster.get_status().has_journal_failed);
  cluster.is_disk_working = true;
  EXPECT_TRUE(cluster.run_until(PickState::kAssigned));
}

TEST_F(PickTest, SyncNamesTheNewestLedgerPosition) {
  std::uint64_t known_pick_count = 0;
  cluster.modify_sync_reply = [&](const proto::SyncRequest& request, proto::SyncReply& reply) {
    known_pick_count = request.known_position().pick_count();
    reply.mutable_position()->set_pick_count(7);
  };
  cluster.run_for(3s);
  EXPECT_EQ(known_pick_count, 7);
}

TEST_F(PickTest, SavedPicksAreReportedAgainAfterARestore) {
  for (int index = 0; index < 50; ++index) {
    obtain_permit();
    cluster.get_core().report_outcome(PickOutcome::kPicked);
    cluster.assign_task("task-" + std::to_string(index));
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  }
  EXPECT_EQ(cluster.get_status().counters.saved_outcome_count, 50);
  cluster.modify_sync_reply = [](const proto::SyncRequest& request, proto::SyncReply& reply) {
    reply.mutable_position()->set_generation(1);
    if (request.has_saved_generation() && request.saved_generation() == 0) {
      reply.mutable_restored_position();
    }
  };
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status().counters.saved_outcome_count, 100);
}

}  // namespace
}  // namespace fleetbrain

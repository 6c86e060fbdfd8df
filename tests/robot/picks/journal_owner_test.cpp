#include "robot/picks/outcome_journal.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

// Starts with a used permit of ledger 1.
class JournalOwnerTest : public RobotFixture {
 protected:
  void SetUp() override {
    restart_with_ledger(1);
    cluster.assign_task("t1");
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
    obtain_permit();
    ASSERT_TRUE(cluster.get_core().use_permit(cluster.get_time()));
    cluster.run_for(100ms);
    cluster.assignment.reset();
  }

  void restart_with_ledger(std::uint64_t ledger_id) {
    cluster.arm_goal = 0;
    cluster.ledger_id = ledger_id;
    cluster.reboot_robot();
    cluster.run_for(1500ms);
  }
};

TEST_F(JournalOwnerTest, InterruptedAttemptIsSettledOnlyForItsLedger) {
  restart_with_ledger(2);
  ASSERT_TRUE(cluster.get_core().settle_attempt(PickOutcome::kPicked));
  cluster.run_for(1500ms);
  EXPECT_TRUE(cluster.saved_outcomes.empty());
  restart_with_ledger(1);
  ASSERT_FALSE(cluster.saved_outcomes.empty());
  EXPECT_EQ(cluster.saved_outcomes[0].kind(), proto::Outcome::KIND_PICKED);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kIdle);
}

TEST_F(JournalOwnerTest, JournalThatAnOlderSdkHasRewrittenIsAdopted) {
  cluster.is_ledger_available = false;
  ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kPicked));
  cluster.run_for(100ms);
  // Release 0.3.0 drops the first coverage record, and keeps the unknown fields of the last one.
  cluster.journal.erase(0, cluster.journal.find("FBOJ", 1));
  cluster.is_ledger_available = true;
  restart_with_ledger(2);
  EXPECT_EQ(cluster.get_status().counters.saved_outcome_count, 1);
  EXPECT_TRUE(parse_journal(cluster.journal).foreign_records.empty());
}

TEST_F(JournalOwnerTest, AcknowledgementOfAnotherLedgerSavesNothing) {
  cluster.ledger_id = 2;
  cluster.modify_sync_reply = [](const proto::SyncRequest& request, proto::SyncReply& reply) {
    if (request.outcomes_size() > 0) {
      reply.set_boot_status(proto::SyncReply::BOOT_STATUS_UNKNOWN);
      reply.set_ledger_id(2);
    }
  };
  ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kPicked));
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.get_status().counters.saved_outcome_count, 0);
  cluster.modify_sync_reply = nullptr;
  restart_with_ledger(1);
  EXPECT_EQ(cluster.get_status().counters.saved_outcome_count, 1);
}

}  // namespace
}  // namespace fleetbrain

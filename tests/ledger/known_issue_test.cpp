// Each test expects the failure of a promise, as docs/known_issues.md describes it.

#include <gtest/gtest-spi.h>

#include "ledger/retention_fixture.h"

namespace fleetbrain {
namespace {

using RecoveryKnownIssueTest = RetentionTest;

// See journal/open/limit_restore.md.
TEST_F(RecoveryKnownIssueTest, OldJournalGetsTheNewestPickRepeated) {
  submit_task("a");
  const MemoryStateStore backup = site.store;
  ASSERT_EQ(robot.pick_task(), "a");
  restore_backup(backup);
  robot.send_sync();  // From a copy of the journal that lacks the pick.
  other_robot.boot_with_journal();
  other_robot.send_sync();
  const bool is_resumed = site.resume_site().status() == LedgerResponse::STATUS_OK;
  const bool is_repeated = is_resumed && other_robot.take_task().task_id() == "a";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_repeated) << "repeated pick", "repeated pick");
}

}  // namespace
}  // namespace fleetbrain

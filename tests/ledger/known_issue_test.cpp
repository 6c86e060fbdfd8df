// Each test expects the failure of a promise, as the README's known issues describe it.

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

// See journal/bugs/0.4.0/bug_old_journal_recounts_purged_pick.md.
TEST_F(RecoveryKnownIssueTest, OldJournalWithoutAPositionPutsAPurgedPickInDoubt) {
  const proto::AttemptKey key = pick_task("a").key();
  pick_task("b");
  expire_and_purge_task("a");
  restore_backup(site.store);
  *robot.state.mutable_coverage()->mutable_open_attempt() = key;
  robot.send_sync();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_task("a")) << "recreated task", "recreated task");
}

// See journal/bugs/0.4.0/bug_purge_after_unnoticed_slow_clock.md.
TEST_F(RecoveryKnownIssueTest, SlowClockAfterADowntimePurgesATaskEarly) {
  pick_task("before");
  site.wall_start += days(40) - days(35);  // The downtime, and the clock's error.
  site.crash_leader();
  pick_task("a");
  site.wall_start += days(35);
  const std::uint32_t purged_count = purge_task("a");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(purged_count, 0) << "early purge", "early purge");
}

}  // namespace
}  // namespace fleetbrain

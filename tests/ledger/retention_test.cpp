#include "ledger/retention_fixture.h"

namespace fleetbrain {
namespace {

using testing::Property;

TEST_F(RetentionTest, TaskThatADiscardedHistoryResolvedIsNeverPurged) {
  for (const proto::TaskState resolution : {TASK_STATE_PICKED, TASK_STATE_FAILED}) {
    const std::string id = std::to_string(resolution);
    submit_task(id);
    const proto::AttemptKey key = robot.start_task();
    const MemoryStateStore older_backup = site.store;
    robot.report_outcome(key, Outcome::KIND_PICKED);
    const MemoryStateStore newer_backup = site.store;
    restore_backup(older_backup);
    ASSERT_EQ(resolve_task(id, get_task(id).attempt(), resolution), LedgerResponse::STATUS_OK);
    restore_backup(newer_backup);
    resume_without_reports();
    site.wall_start += days(31);
    EXPECT_EQ(purge_task(id), 0);
  }
  restore_backup(site.store);
  EXPECT_EQ(get_pick_count(), 2);
}

TEST_F(RetentionTest, EventFeedStartsAfterThePurgedPickWhileEarlierEventsRemain) {
  for (int index = 0; index < 4100; ++index) {
    submit_task(std::to_string(index));
    cancel_task(std::to_string(index));
  }
  pick_task("a");
  submit_task("later");
  cancel_task("later");
  expire_and_purge_task("a");
  proto::LedgerRequest request;
  proto::ReadPicksRequest& read = *request.mutable_read_picks();
  read.mutable_after();
  read.set_limit(1000);
  read.set_reads_events(true);
  read.set_skips_purged_picks(true);
  const proto::PickPage page = site.call_ledger(request).pick_page();
  ASSERT_EQ(page.events_size(), 1);
  EXPECT_EQ(page.events(0).sequence(), 4102);
}

TEST_F(RetentionTest, CursorThatHasReadThePurgedPicksSurvivesASecondRestore) {
  pick_task("a");
  const MemoryStateStore older_backup = site.store;
  pick_task("b");
  proto::FeedCursor lagging_cursor = read_picks(0, 0).pick_page().next();
  pick_task("c");
  proto::FeedCursor cursor = read_picks(0, 0).pick_page().next();
  expire_and_purge_task("c");
  const MemoryStateStore newer_backup = site.store;
  restore_backup(older_backup);
  resume_without_reports();
  pick_task("discarded");
  cursor = read_picks_after(cursor).pick_page().next();
  lagging_cursor = read_picks_after(lagging_cursor).pick_page().next();
  restore_backup(newer_backup);
  resume_without_reports();
  pick_task("d");
  EXPECT_THAT(read_picks_after(cursor).pick_page().picks(),
              ElementsAre(Property(&proto::Pick::task_id, "d")));
  EXPECT_EQ(read_picks_after(lagging_cursor).status(), LedgerResponse::STATUS_INVALID);
}

TEST_F(RetentionTest, RecreatedTaskListsEachReportedPick) {
  const MemoryStateStore backup = site.store;
  Outcome outcome = pick_task("a");
  outcome.mutable_details()->set_reason("short_pick");
  restore_backup(backup);
  repeat_report(outcome);
  ASSERT_EQ(get_task("a").attempts_size(), 1);
  EXPECT_EQ(get_task("a").attempts(0).details().reason(), "short_pick");
  outcome.mutable_key()->set_attempt(2);
  repeat_report(outcome);
  EXPECT_EQ(get_task("a").attempt(), 2);
  EXPECT_EQ(get_task("a").picked_attempt(), 1);
}

TEST_F(RetentionTest, RequeuedTaskIsNeverPurged) {
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  site.advance_time(kMaxPermitLifetime);
  ASSERT_EQ(resolve_task("a", key.attempt(), TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
  robot.report_outcome(key, Outcome::KIND_PERMIT_UNUSED);
  ASSERT_EQ(robot.pick_task(), "a");
  site.wall_start += days(31);
  EXPECT_EQ(purge_task("a"), 0);
}

TEST_F(RetentionTest, InterruptedAttemptOfAPurgedTaskRaisesNoDoubt) {
  submit_task("a");
  const proto::AttemptKey key = robot.take_task();
  robot.boot_robot();
  robot.pick_task();
  pick_task("b");
  expire_and_purge_task("a");
  restore_backup(site.store);
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  EXPECT_FALSE(has_task("a"));
}

}  // namespace
}  // namespace fleetbrain

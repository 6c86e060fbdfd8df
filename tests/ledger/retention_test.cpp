#include "ledger/retention_fixture.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;
using testing::Property;

TEST_F(RetentionTest, ErasedPickOfAReusedIdIsCountedOnce) {
  const Outcome first_pick = pick_task("a");
  const MemoryStateStore backup = expire_and_purge_task("a");
  const Outcome second_pick = pick_task("a");
  restore_backup(backup);
  for (const Outcome& outcome : {first_pick, second_pick, first_pick, second_pick}) {
    repeat_report(outcome);
  }
  EXPECT_EQ(get_pick_count(), 2);
  EXPECT_EQ(get_task("a").attempt(), second_pick.key().attempt());
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_UNKNOWN_TASK);
  EXPECT_EQ(submit_task("a", {.payload = "2"}).kind(), SubmitResult::KIND_DUPLICATE);
}

TEST_F(RetentionTest, ErasedDoubtOfAReusedIdReturnsAlsoAfterTheResume) {
  pick_task("a");
  const MemoryStateStore backup = expire_and_purge_task("a");
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  restore_backup(backup);
  resume_without_reports();
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
}

TEST_F(RetentionTest, ResolutionOfAReusedIdIsRepeatedOnce) {
  pick_task("a");
  const MemoryStateStore backup = expire_and_purge_task("a");
  resolve_new_task("a", TASK_STATE_PICKED);
  restore_backup(backup);
  EXPECT_EQ(get_pick_count(), 2);
  restore_backup(site.store);
  EXPECT_EQ(get_pick_count(), 2);
}

TEST_F(RetentionTest, ResolutionThatMayBeOfAReusedIdRaisesAnAlarm) {
  pick_task("a");
  const MemoryStateStore backup = expire_and_purge_task("a");
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  restore_backup(backup);
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED);
  // As in a record of ledger version 3.
  for (auto& resolution : *site.recovery_record.mutable_resolutions()) {
    resolution.clear_purged_before_hour();
  }
  restore_backup(backup);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_AFTER_CLOSE);
}

// The parameter selects the evidence of the purge: its record, or else the configured retention.
class ErasedPurgeTest : public RetentionTest, public testing::WithParamInterface<bool> {};

TEST_P(ErasedPurgeTest, IdIsRefusedUntilThePurgeIsRepeated) {
  pick_task("a");
  site.wall_start += days(31);
  pick_task("recent");
  const MemoryStateStore backup = site.store;
  ASSERT_EQ(purge_task("a"), 1);
  if (GetParam()) {
    set_task_config({});
  } else {
    site.recovery_record.Clear();
  }
  restore_backup(backup);
  const SubmitResult refusal = submit_task("a");
  EXPECT_EQ(refusal.kind(), SubmitResult::KIND_CONFLICT);
  EXPECT_THAT(refusal.error_message(), HasSubstr("`ledger archive`"));
  EXPECT_EQ(submit_task("recent").kind(), SubmitResult::KIND_DUPLICATE);
  resume_without_reports();
  set_task_config({.retention = days(30)});
  EXPECT_EQ(purge_task("a"), 1);
  EXPECT_EQ(pick_task("a").key().task_id(), "a");
}

INSTANTIATE_TEST_SUITE_P(Evidence, ErasedPurgeTest, testing::Bool());

TEST_F(RetentionTest, TaskThatClosedUnderASlowClockAgesFromItsCorrection) {
  pick_task("earlier");
  site.wall_start += days(40);  // The site is idle.
  site.wall_start -= days(100);
  pick_task("a");
  site.wall_start += 1h;
  pick_task("b");
  site.wall_start += days(100);
  site.crash_leader();
  proto::LedgerRequest request;
  request.mutable_list_expired_tasks();
  EXPECT_THAT(site.call_ledger(request).task_page().tasks(),
              ElementsAre(Property(&proto::Task::id, "earlier")));
  EXPECT_EQ(purge_task("a") + purge_task("b"), 0);
  site.wall_start += days(29);
  EXPECT_EQ(purge_task("a") + purge_task("b"), 0);
  site.wall_start += days(2);
  EXPECT_EQ(purge_task("a") + purge_task("b"), 2);
}

TEST_F(RetentionTest, OneFastClockDoesNotStopLaterPurges) {
  site.wall_start += days(3000);
  pick_task("misdated");
  site.wall_start -= days(3000);
  pick_task("a");
  site.wall_start -= days(100);
  pick_task("b");
  site.wall_start += days(100);
  EXPECT_EQ(purge_task("a") + purge_task("b"), 0);
  site.wall_start += days(31);
  EXPECT_EQ(purge_task("a") + purge_task("b"), 2);
}

TEST_F(RetentionTest, PurgedPickWithoutAnAcknowledgementIsNotCountedAgain) {
  const proto::AttemptKey key = pick_task("a").key();
  restore_backup(site.store);
  resume_without_reports();
  expire_and_purge_task("a");
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_FALSE(has_task("a"));
  submit_task("a");
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
  EXPECT_EQ(get_pick_count(), 1);
  EXPECT_EQ(robot.pick_task(), "a");
  EXPECT_EQ(get_pick_count(), 2);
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

TEST_F(RetentionTest, OrdinaryTaskLeavesNoRecord) {
  pick_task("ordinary");
  pick_task("b");
  expire_and_purge_task("ordinary");
  for (const auto& [key, value] : site.store.values) {
    EXPECT_THAT(key + value, testing::Not(HasSubstr("ordinary")));
  }
}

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

TEST_F(RetentionTest, StateFromASnapshotYieldsTheRecordsOfResolutionsAndPurges) {
  pick_task("a");
  const MemoryStateStore backup = expire_and_purge_task("a");
  resolve_new_task("b", TASK_STATE_FAILED);
  SiteState replica(site.store);
  site.recovery_record = replica.take_recovery_record();
  EXPECT_EQ(replica.take_recovery_record().ByteSizeLong(), 0);
  set_task_config({});
  restore_backup(backup);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CONFLICT);
  EXPECT_EQ(get_task("b").state(), TASK_STATE_FAILED);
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

TEST_F(RetentionTest, ResumeUnderAFastClockRefusesNoLaterDuplicate) {
  pick_task("expired");
  site.wall_start += days(31);
  pick_task("restored");
  site.wall_start += days(400);
  restore_backup(site.store);
  resume_without_reports();
  site.wall_start -= days(400);
  submit_task("cancelled");
  cancel_task("cancelled");
  EXPECT_EQ(submit_task("cancelled").kind(), SubmitResult::KIND_DUPLICATE);
  EXPECT_EQ(submit_task("restored").kind(), SubmitResult::KIND_DUPLICATE);
  EXPECT_EQ(submit_task("expired").kind(), SubmitResult::KIND_CONFLICT);
  site.wall_start += days(31);
  EXPECT_EQ(submit_task("cancelled").kind(), SubmitResult::KIND_DUPLICATE);
}

TEST_F(RetentionTest, RecordedPurgeAppliesToABackupOfVersion3) {
  pick_task("a");
  MemoryStateStore backup = expire_and_purge_task("a");
  proto::SiteRecord record = read_site_record(backup);
  record.set_format_version(kLedgerVersion3);
  backup.put_value(make_key(KeyPrefix::kSite), record.SerializeAsString());
  set_task_config({});
  restore_backup(backup);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CONFLICT);
}

TEST_F(RetentionTest, SlowClockAfterAMuchFasterOneShortensNoWindow) {
  pick_task("first");
  site.wall_start += days(400);
  pick_task("fast");
  site.wall_start -= days(500);
  pick_task("a");
  site.wall_start += days(100);
  EXPECT_EQ(purge_task("a"), 0);
  site.wall_start += days(31);
  EXPECT_EQ(purge_task("a"), 1);
}

TEST_F(RetentionTest, RecordedPurgeAppliesToATaskThatClosedUnderASlowClock) {
  pick_task("first");
  site.wall_start -= days(100);
  pick_task("a");
  const MemoryStateStore backup = site.store;
  site.wall_start += days(100) + 1h;
  pick_task("corrected");
  expire_and_purge_task("a");
  restore_backup(backup);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CONFLICT);
}

TEST_F(RetentionTest, SlowClockOnAnIdleSiteShortensNoWindow) {
  site.wall_start += days(40);
  site.advance_time(1s);
  site.wall_start -= days(35);
  pick_task("a");
  site.wall_start += days(35);
  EXPECT_EQ(purge_task("a"), 0);
  site.wall_start += days(31);
  EXPECT_EQ(purge_task("a"), 1);
}

TEST_F(RetentionTest, TasksThatWerePurgedAfterTheBackupAreNotTakenForLaterOnes) {
  submit_task("queued");
  const MemoryStateStore backup = site.store;
  std::vector<Outcome> outcomes;
  for (const char* id : {"queued", "erased", "ordered", "reversed"}) {
    submit_task(id);
    Outcome& outcome = outcomes.emplace_back();
    *outcome.mutable_key() = robot.start_task();
    outcome.set_kind(Outcome::KIND_PICKED);
    *outcome.add_feed_positions() =
        robot.report_outcome(outcome.key(), outcome.kind()).feed_positions(0);
    expire_and_purge_task(id);
  }
  outcomes.push_back(pick_task("ordered"));
  outcomes.insert(outcomes.begin(), pick_task("reversed"));
  restore_backup(backup);
  for (int report_count = 0; report_count < 2; ++report_count) {
    for (const Outcome& outcome : outcomes) {
      repeat_report(outcome);
    }
    EXPECT_EQ(get_pick_count(), 6);
  }
  resume_without_reports();
  for (const char* id : {"ordered", "reversed"}) {
    EXPECT_EQ(submit_task(id).kind(), SubmitResult::KIND_DUPLICATE);
    EXPECT_EQ(purge_task(id), 0);
  }
  for (const char* id : {"queued", "erased"}) {
    EXPECT_EQ(submit_task(id).kind(), SubmitResult::KIND_CONFLICT);
    EXPECT_EQ(purge_task(id), 1);
    EXPECT_EQ(submit_task(id).kind(), SubmitResult::KIND_CREATED);
  }
}

TEST_F(RetentionTest, DiscardedResolutionOfAPurgedTaskIsNotRepeated) {
  for (const bool is_reused : {false, true}) {
    const std::string id = is_reused ? "reused" : "unused";
    submit_task(id);
    const proto::AttemptKey key = robot.start_task();
    const MemoryStateStore isolated_store = site.store;
    robot.report_outcome(key, Outcome::KIND_PICKED);
    expire_and_purge_task(id);
    if (is_reused) {
      submit_task(id);
    }
    const MemoryStateStore backup = site.store;
    restore_backup(isolated_store);
    ASSERT_EQ(resolve_task(id, get_task(id).attempt(), TASK_STATE_PICKED),
              LedgerResponse::STATUS_OK);
    restore_backup(backup);
    resume_without_reports();
  }
  EXPECT_EQ(get_pick_count(), 2);
  EXPECT_FALSE(has_task("unused"));
  EXPECT_EQ(get_task("reused").state(), TASK_STATE_QUEUED);
}

}  // namespace
}  // namespace fleetbrain

#include "ledger/released_ids/released_id_fixture.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

TEST_F(ReleasedIdTest, ErasedPickOfAReusedIdIsCountedOnce) {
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

TEST_F(ReleasedIdTest, ErasedDoubtOfAReusedIdReturnsAlsoAfterTheResume) {
  pick_task("a");
  const MemoryStateStore backup = expire_and_purge_task("a");
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  restore_backup(backup);
  resume_without_reports();
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
}

TEST_F(ReleasedIdTest, ResolutionOfAReusedIdIsRepeatedOnce) {
  pick_task("a");
  const MemoryStateStore backup = expire_and_purge_task("a");
  resolve_new_task("a", TASK_STATE_PICKED);
  restore_backup(backup);
  EXPECT_EQ(get_pick_count(), 2);
  restore_backup(site.store);
  EXPECT_EQ(get_pick_count(), 2);
}

TEST_F(ReleasedIdTest, ResolutionThatMayBeOfAReusedIdRaisesAnAlarm) {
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

TEST_F(ReleasedIdTest, IdWhoseReleaseWasErasedIsRefusedUntilItsNextPurge) {
  pick_task("a");
  site.wall_start += days(31);
  pick_task("recent");
  const MemoryStateStore backup = site.store;
  ASSERT_EQ(purge_task("a"), 1);
  set_task_config({});
  restore_backup(backup);
  const SubmitResult refusal = submit_task("a");
  EXPECT_EQ(refusal.kind(), SubmitResult::KIND_CONFLICT);
  EXPECT_THAT(refusal.error_message(), HasSubstr("released its id"));
  EXPECT_EQ(submit_task("recent").kind(), SubmitResult::KIND_DUPLICATE);
  resume_without_reports();
  set_task_config({.retention = days(30)});
  EXPECT_EQ(purge_task("a"), 1);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_DUPLICATE);
}

TEST_F(ReleasedIdTest, ReleasedIdRunsOnceMoreAfterTheUpgrade) {
  const Outcome first_pick = pick_task("a");
  expire_and_purge_task("a");
  site.common_ledger_version = kMaxLedgerVersion;
  site.advance_time(1s);
  const Outcome second_pick = pick_task("a");
  EXPECT_GT(second_pick.key().attempt(), first_pick.key().attempt());
  expire_and_purge_task("a");
  restore_backup(site.store);
  for (const Outcome& outcome : {first_pick, second_pick}) {
    repeat_report(outcome);
    robot.report_outcome(outcome.key(), outcome.kind());
  }
  EXPECT_EQ(get_pick_count(), 2);
  EXPECT_FALSE(has_task("a"));
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_DUPLICATE);
}

TEST_F(ReleasedIdTest, SlowClockMakesNoTaskOfVersion5Ambiguous) {
  pick_task("released");
  expire_and_purge_task("released");
  site.common_ledger_version = kMaxLedgerVersion;
  site.advance_time(1s);
  site.wall_start -= days(100);
  pick_task("a");
  restore_backup(site.store);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_DUPLICATE);
}

TEST_F(ReleasedIdTest, TaskThatClosedUnderASlowClockAgesFromItsCorrection) {
  pick_task("earlier");
  site.wall_start += days(40);  // The site is idle.
  site.wall_start -= days(100);
  pick_task("a");
  site.wall_start += 1h;
  pick_task("b");
  site.wall_start += days(100);
  site.crash_leader();
  EXPECT_EQ(purge_task("earlier"), 1);
  EXPECT_EQ(purge_task("a") + purge_task("b"), 0);
  site.wall_start += days(29);
  EXPECT_EQ(purge_task("a") + purge_task("b"), 0);
  site.wall_start += days(2);
  EXPECT_EQ(purge_task("a") + purge_task("b"), 2);
}

TEST_F(ReleasedIdTest, OneFastClockDoesNotStopLaterPurges) {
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

TEST_F(ReleasedIdTest, PurgedPickWithoutAnAcknowledgementIsNotCountedAgain) {
  restored_version = kLedgerVersion4;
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

TEST_F(ReleasedIdTest, InterruptedAttemptOfAPurgedTaskRaisesNoDoubt) {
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

TEST_F(ReleasedIdTest, OrdinaryTaskLeavesNoRecord) {
  pick_task("ordinary");
  pick_task("b");
  expire_and_purge_task("ordinary");
  for (const auto& [key, value] : site.store.values) {
    EXPECT_THAT(key + value, testing::Not(HasSubstr("ordinary")));
  }
}

TEST_F(ReleasedIdTest, StateFromASnapshotYieldsTheRecordsOfResolutionsAndPurges) {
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

TEST_F(ReleasedIdTest, RecordedPurgeAppliesToABackupOfVersion3) {
  pick_task("a");
  MemoryStateStore backup = expire_and_purge_task("a");
  proto::SiteRecord record = read_site_record(backup);
  record.set_format_version(kLedgerVersion3);
  backup.put_value(make_key(KeyPrefix::kSite), record.SerializeAsString());
  set_task_config({});
  restore_backup(backup);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CONFLICT);
}

TEST_F(ReleasedIdTest, SlowClockAfterAMuchFasterOneShortensNoWindow) {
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

TEST_F(ReleasedIdTest, RecordedPurgeAppliesToATaskThatClosedUnderASlowClock) {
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

TEST_F(ReleasedIdTest, TasksThatWerePurgedAfterTheBackupAreNotTakenForLaterOnes) {
  restored_version = kLedgerVersion4;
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

TEST_F(ReleasedIdTest, DiscardedResolutionOfAPurgedTaskIsNotRepeated) {
  restored_version = kLedgerVersion4;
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

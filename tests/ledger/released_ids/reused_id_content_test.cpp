#include "ledger/released_ids/released_id_fixture.h"

namespace fleetbrain {
namespace {

// The backup holds the earlier task with id "a" as queued, and the later one is reported first.
class ReusedIdContentTest : public ReleasedIdTest {
 protected:
  void restore_and_report_later_task(Outcome::Kind kind, bool has_purge_record = true) {
    proto::LedgerRequest request = make_submit_request("a", {.priority = 3, .payload = "1"});
    request.mutable_submit_tasks()->mutable_tasks(0)->set_group("earlier");
    site.call_ledger(request);
    const MemoryStateStore backup = site.store;
    *earlier_pick.mutable_key() = robot.start_task();
    earlier_pick.set_kind(Outcome::KIND_PICKED);
    *earlier_pick.add_feed_positions() =
        robot.report_outcome(earlier_pick.key(), earlier_pick.kind()).feed_positions(0);
    expire_and_purge_task("a");
    submit_later_task();
    const proto::AttemptKey later_key = robot.start_task();
    purge_record = site.recovery_record;
    if (!has_purge_record) {
      site.recovery_record.Clear();
    }
    restore_backup(backup);
    robot.report_outcome(later_key, kind);
  }
  void requeue_without_purge_record() {
    restore_and_report_later_task(Outcome::KIND_UNKNOWN, /*has_purge_record=*/false);
    resume_without_reports();
    ASSERT_EQ(requeue_task(), LedgerResponse::STATUS_OK);
  }
  void restore_and_report_earlier_pick() {
    site.recovery_record.MergeFrom(purge_record);
    restore_backup(site.store);
    repeat_report(earlier_pick);
  }
  SubmitResult submit_later_task() { return submit_task("a", {.payload = "2"}); }
  LedgerResponse::Status requeue_task() {
    return resolve_task("a", get_task("a").attempt(), TASK_STATE_QUEUED);
  }

  Outcome earlier_pick;
  proto::RecoveryRecord purge_record;
};

TEST_F(ReusedIdContentTest, DoubtWaitsForTheContentOfTheLaterTask) {
  restore_and_report_later_task(Outcome::KIND_UNKNOWN);
  repeat_report(earlier_pick);
  resume_without_reports();
  EXPECT_EQ(requeue_task(), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(submit_later_task().kind(), SubmitResult::KIND_DUPLICATE);
  repeat_report(earlier_pick);
  EXPECT_EQ(requeue_task(), LedgerResponse::STATUS_OK);
  EXPECT_EQ(get_task("a").payload(), "2");
  EXPECT_EQ(get_task("a").priority(), 0);
  EXPECT_EQ(robot.pick_task(), "a");
  EXPECT_EQ(get_pick_count(), 2);
}

TEST_F(ReusedIdContentTest, ResubmissionOfTheLaterPickIsADuplicate) {
  restore_and_report_later_task(Outcome::KIND_PICKED);
  EXPECT_THAT(submit_later_task().error_message(),
              testing::HasSubstr("submit it again after every robot has reported"));
  repeat_report(earlier_pick);
  EXPECT_EQ(submit_later_task().kind(), SubmitResult::KIND_DUPLICATE);
  EXPECT_EQ(get_task("a").payload(), "2");
  EXPECT_EQ(get_pick_count(), 2);
  resume_without_reports();
  EXPECT_EQ(read_picks(0, 0).pick_page().picks(0).group(), "");
  EXPECT_EQ(SiteState(site.store).get_tasks().get_groups().read_group("earlier").status(),
            LedgerResponse::STATUS_NOT_FOUND);
}

TEST_F(ReusedIdContentTest, DoubtIsNotRequeuedWithoutTheEarlierPick) {
  restore_and_report_later_task(Outcome::KIND_UNKNOWN);
  resume_without_reports();
  EXPECT_EQ(requeue_task(), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_FAILED),
            LedgerResponse::STATUS_OK);
}

TEST_F(ReusedIdContentTest, PickHasAnAlarmUntilTheEarlierPickIsReported) {
  restore_and_report_later_task(Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_AFTER_CLOSE);
  repeat_report(earlier_pick);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_NONE);
  resume_without_reports();
  expire_and_purge_task("a");
  proto::ListTasksRequest request;
  request.set_has_alarm(true);
  EXPECT_THAT(SiteState(site.store).get_tasks().list_tasks(request).tasks(), IsEmpty());
}

TEST_F(ReusedIdContentTest, LateReportPutsARequeuedTaskInDoubtAgain) {
  requeue_without_purge_record();
  restore_and_report_earlier_pick();
  EXPECT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
  EXPECT_TRUE(get_task("a").lacks_content());
}

TEST_F(ReusedIdContentTest, LateReportRaisesAnAlarmIfTheEarlierContentHasRunAgain) {
  requeue_without_purge_record();
  ASSERT_EQ(robot.pick_task(), "a");
  restore_and_report_earlier_pick();
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_EQ(get_task("a").payload(), "1");
}

}  // namespace
}  // namespace fleetbrain

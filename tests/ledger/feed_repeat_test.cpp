// A pick that a recovery saves again is omitted or marked for a consumer that can have read it.

#include "ledger/retention_fixture.h"

namespace fleetbrain {
namespace {

using testing::Pair;

// The backup holds task "a" as started. It is then picked.
class FeedRepeatTest : public RetentionTest {
 protected:
  void SetUp() override {
    RetentionTest::SetUp();
    submit_task("a");
    key = robot.start_task();
    backup = site.store;
    robot.report_outcome(key, Outcome::KIND_PICKED);
  }
  void restore_and_resolve() {
    restore_backup(backup);
    resume_without_reports();
    ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED),
              LedgerResponse::STATUS_OK);
  }
  proto::FeedCursor read_to_end(const proto::FeedCursor& cursor = {}) {
    return read_picks_after(cursor).pick_page().next();
  }
  // Returns each pick's task and mark, which both feeds must agree on.
  std::vector<std::pair<std::string, bool>> list_picks(const proto::FeedCursor& cursor) {
    std::vector<std::pair<std::string, bool>> picks;
    std::vector<std::pair<std::string, bool>> pick_events;
    const LedgerResponse response = read_picks_after(cursor);
    EXPECT_EQ(response.status(), LedgerResponse::STATUS_OK);
    for (const proto::Pick& pick : response.pick_page().picks()) {
      picks.emplace_back(pick.task_id(), pick.is_possible_repeat());
    }
    proto::LedgerRequest request;
    *request.mutable_read_picks()->mutable_after() = cursor;
    request.mutable_read_picks()->set_limit(100);
    request.mutable_read_picks()->set_reads_events(true);
    const LedgerResponse event_response = site.call_ledger(request);
    for (const proto::TaskEvent& event : event_response.pick_page().events()) {
      if (event.type() == proto::TaskEvent::TYPE_PICKED) {
        pick_events.emplace_back(event.task_id(), event.is_possible_repeat());
      }
    }
    EXPECT_EQ(pick_events, picks);
    return picks;
  }

  proto::AttemptKey key;
  MemoryStateStore backup;
};

TEST_F(FeedRepeatTest, CursorOmitsItsOwnPickAfterAnyNumberOfReadsAndRestores) {
  proto::FeedCursor cursor = read_to_end();
  restore_backup(backup);
  resume_without_reports();
  pick_task("b");
  cursor = read_to_end(read_to_end(cursor));
  restore_and_resolve();
  EXPECT_THAT(list_picks(cursor), IsEmpty());
  EXPECT_THAT(list_picks({}), ElementsAre(Pair("a", false)));
}

TEST_F(FeedRepeatTest, LaterCursorGetsAResolvedPickWithTheMark) {
  pick_task("b");
  const proto::FeedCursor cursor = read_to_end();
  restore_and_resolve();
  pick_task("c");
  EXPECT_THAT(list_picks(cursor), ElementsAre(Pair("a", true), Pair("c", false)));
}

// The later attempt finds no item, and the operator sees the one that the erased attempt has moved.
TEST_F(FeedRepeatTest, ResolutionOfAnAttemptAfterTheRestoreIsMarked) {
  pick_task("b");
  pick_task("last");
  const proto::FeedCursor cursor = read_to_end();
  restore_and_resolve();
  resolve_new_task("b", TASK_STATE_PICKED);
  EXPECT_THAT(list_picks(cursor), ElementsAre(Pair("a", true), Pair("b", true)));
}

TEST_F(FeedRepeatTest, OnlyAReportWithoutAPositionIsMarked) {
  const Outcome read_pick = pick_task("read");
  const proto::FeedCursor cursor = read_to_end();
  const Outcome unread_pick = pick_task("unread");
  restore_backup(backup);
  robot.report_outcome(key, Outcome::KIND_PICKED);
  repeat_report(read_pick);
  repeat_report(unread_pick);
  resume_without_reports();
  EXPECT_THAT(list_picks(cursor), ElementsAre(Pair("a", true), Pair("unread", false)));
}

TEST_F(FeedRepeatTest, NewerBackupMarksAPickThatTheDiscardedGenerationHadSavedAgain) {
  const MemoryStateStore newer_backup = site.store;
  restore_backup(backup);
  robot.report_outcome(key, Outcome::KIND_PICKED);
  resume_without_reports();
  pick_task("b");
  const proto::FeedCursor cursor = read_to_end();
  restore_backup(newer_backup);
  robot.send_sync();
  resume_without_reports();
  EXPECT_THAT(list_picks(cursor), ElementsAre(Pair("a", true)));
}

}  // namespace
}  // namespace fleetbrain

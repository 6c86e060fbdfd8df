#include "ledger/ledger_fixture.h"
#include "ledger/numbering/generation.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;
using testing::Property;

class DiscardedHistoryTest : public LedgerFixture {
 protected:
  DiscardedHistoryTest() { checks_replay = false; }
};

TEST_F(DiscardedHistoryTest, CursorIsRefusedUntilTheRobotShowsWhichPicksItHasPassed) {
  submit_task("read");
  submit_task("unread");
  const MemoryStateStore older_backup = site.store;
  const proto::AttemptKey key = robot.start_task();
  robot.report_outcome(key, Outcome::KIND_PICKED);
  robot.pick_task();
  const MemoryStateStore newer_backup = site.store;
  site.restore_backup(older_backup);
  robot.boot_with_journal();
  const proto::LedgerPosition position =
      robot.report_outcome(key, Outcome::KIND_PICKED).feed_positions(0);
  proto::LedgerRequest request;
  *request.mutable_read_picks()->mutable_after() = read_picks(0, 0).pick_page().next();
  request.mutable_read_picks()->set_limit(10);
  site.restore_backup(newer_backup);
  resume_without_reports();
  for (const bool reads_events : {true, false}) {
    request.mutable_read_picks()->set_reads_events(reads_events);
    const LedgerResponse refusal = site.call_ledger(request);
    EXPECT_EQ(refusal.status(), LedgerResponse::STATUS_INVALID);
    EXPECT_THAT(refusal.error_message(), HasSubstr("robot=1"));
  }

  robot.boot_with_journal();
  robot.add_outcome(key, Outcome::KIND_PICKED);
  *robot.state.mutable_outcomes(0)->add_feed_positions() = position;
  robot.send_sync();
  EXPECT_THAT(site.call_ledger(request).pick_page().picks(),
              ElementsAre(Property(&proto::Pick::task_id, "unread")));
}

TEST_F(DiscardedHistoryTest, BrainWithItsRevocationVersionGetsTheLedgersList) {
  proto::LedgerRequest request;
  request.mutable_set_robot_access()->set_robot_id(1);
  request.mutable_set_robot_access()->set_is_disabled(true);
  site.call_ledger(request);
  request.mutable_load_report()->set_revocation_version(std::uint64_t{1} << 60);
  const proto::LoadReportReply reply = site.call_ledger(request).load_report_reply();
  EXPECT_EQ(reply.revocation_version(), 1);
  EXPECT_THAT(reply.revocations(), ElementsAre(Property(&proto::Revocation::robot_id, 1)));
}

TEST_F(DiscardedHistoryTest, RobotFromAGenerationFarAheadOfTheClockStaysUnreported) {
  submit_task("a");
  const MemoryStateStore backup = site.store;
  const std::uint32_t generation = to_unix_seconds(site.get_wall_time());
  const std::uint32_t future_generation = generation + 400 * 86'400;
  site.restore_backup(backup, future_generation);
  resume_without_reports();
  const std::uint32_t boot_count = robot.boot_robot().boot_count();
  const proto::AttemptKey key = robot.start_task();

  site.restore_backup(backup, generation);
  proto::LedgerRequest request = robot.make_boot_request('x', 1);
  request.mutable_robot_call()->mutable_boot_request()->set_journal_boot_count(boot_count);
  const LedgerResponse refusal = site.call_ledger(request);
  EXPECT_EQ(refusal.status(), LedgerResponse::STATUS_CONFLICT);
  EXPECT_THAT(refusal.error_message(), HasSubstr("--generation"));

  site.restore_backup(backup, boot_count + 1);
  EXPECT_TRUE(site.call_ledger(request).boot_reply().accepted());
  robot.boot_with_journal();
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_PICKED);
}

TEST_F(DiscardedHistoryTest, ErasedDoubtIsListedUnderItsRobotsAttempt) {
  submit_task("a");
  robot.take_task();
  const MemoryStateStore assigned_backup = site.store;
  const proto::AttemptKey key = robot.start_task();
  for (const MemoryStateStore& backup : {assigned_backup, site.store}) {
    site.restore_backup(backup);
    robot.boot_with_journal();
    robot.add_outcome(key, Outcome::KIND_UNKNOWN);
    robot.state.mutable_outcomes(0)->mutable_details()->set_reason("dropped");
    robot.send_sync();
    const proto::Task task = get_task("a");
    EXPECT_EQ(task.state(), TASK_STATE_IN_DOUBT);
    EXPECT_EQ(task.attempts(0).outcome(), proto::AttemptRecord::OUTCOME_UNKNOWN);
    EXPECT_EQ(task.attempts(0).details().reason(), "dropped");
  }
}

TEST_F(DiscardedHistoryTest, LongPollDoesNotWaitBeforeTheEndOfTheFeed) {
  for (const char* id : {"a", "b", "c"}) {
    submit_task(id);
  }
  const MemoryStateStore backup = site.store;
  const proto::AttemptKey key = robot.start_task();
  const proto::LedgerPosition position =
      robot.report_outcome(key, Outcome::KIND_PICKED).feed_positions(0);
  proto::LedgerRequest request;
  *request.mutable_read_picks()->mutable_after() = read_picks(0, 0).pick_page().next();
  request.mutable_read_picks()->set_limit(1);
  request.mutable_read_picks()->set_wait_ns(Duration{30s}.count());
  site.restore_backup(backup);
  robot.boot_with_journal();
  robot.add_outcome(key, Outcome::KIND_PICKED);
  *robot.state.mutable_outcomes(0)->add_feed_positions() = position;
  robot.send_sync();
  resume_without_reports();
  robot.pick_task();
  const auto response = start_request(request);
  site.advance_time(10ms);
  ASSERT_TRUE(response->has_value());
  EXPECT_THAT((*response)->pick_page().picks(), IsEmpty());
  EXPECT_TRUE((*response)->pick_page().has_more());
}

TEST_F(DiscardedHistoryTest, WaitingCursorOfADiscardedGenerationDelaysNoLongPoll) {
  for (const char* id : {"a", "b", "c"}) {
    submit_task(id);
  }
  const MemoryStateStore backup = site.store;
  site.restore_backup(backup);
  resume_without_reports();
  robot.boot_robot();
  const proto::AttemptKey key = robot.start_task();
  robot.report_outcome(key, Outcome::KIND_PICKED);
  robot.pick_task();
  proto::LedgerRequest request;
  *request.mutable_read_picks()->mutable_after() = read_picks(0, 0).pick_page().next();
  request.mutable_read_picks()->set_wait_ns(Duration{30s}.count());
  site.restore_backup(backup);
  start_request(request);
  request.mutable_read_picks()->mutable_after()->Clear();
  const auto response = start_request(request);
  robot.boot_with_journal();
  robot.report_outcome(key, Outcome::KIND_PICKED);
  site.advance_time(10ms);
  ASSERT_TRUE(response->has_value());
  EXPECT_EQ((*response)->pick_page().picks_size(), 1);
}

}  // namespace
}  // namespace fleetbrain

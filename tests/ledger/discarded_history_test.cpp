#include "ledger/ledger_fixture.h"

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

// The parameter is the ledger version in which the robot reports that it has moved nothing.
class Version2ResolutionTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(Version2ResolutionTest, RestoreKeepsTheResultOfARetry) {
  TestSite site(make_site_config(), kLedgerVersion2);
  ScriptedRobot robot(site, 1);
  robot.boot_robot();
  site.call_ledger(make_submit_request("a"));
  const proto::AttemptKey key = robot.start_task();
  site.advance_time(kSilenceDuration);
  proto::LedgerRequest request;
  request.mutable_resolve_task()->set_id("a");
  request.mutable_resolve_task()->set_attempt(key.attempt());
  request.mutable_resolve_task()->set_resolution(TASK_STATE_FAILED);
  ASSERT_EQ(site.call_ledger(request).task().state(), TASK_STATE_FAILED);
  site.common_ledger_version = GetParam();
  site.advance_time(1s);
  robot.report_outcome(key, Outcome::KIND_FAILED);
  site.common_ledger_version = kMaxLedgerVersion;
  site.advance_time(1s);

  const bool allows_retry = GetParam() < kLedgerVersion4;
  request.mutable_retry_task()->set_id("a");
  request.mutable_retry_task()->set_attempt(key.attempt());
  EXPECT_EQ(site.call_ledger(request).status(),
            allows_retry ? LedgerResponse::STATUS_OK : LedgerResponse::STATUS_CONFLICT);
  site.restore_backup(site.store);
  request.mutable_get_task()->set_id("a");
  EXPECT_EQ(site.call_ledger(request).task().state(),
            allows_retry ? TASK_STATE_QUEUED : TASK_STATE_FAILED);
}

INSTANTIATE_TEST_SUITE_P(Versions, Version2ResolutionTest,
                         testing::Values(kLedgerVersion2, kLedgerVersion3, kLedgerVersion4));

}  // namespace
}  // namespace fleetbrain

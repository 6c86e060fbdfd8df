#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

class PermitDurationTest : public LedgerFixture {
 protected:
  void start_task(Duration permit_duration) {
    set_task_config({.permit_duration = permit_duration});
    submit_task("a");
    robot.start_task();
  }
  void expect_first_requeue_after(Duration delay) {
    site.advance_time(delay - 1s);
    EXPECT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_QUEUED),
              LedgerResponse::STATUS_OVERLOADED);
    site.advance_time(2s);
    EXPECT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_QUEUED),
              LedgerResponse::STATUS_OK);
  }
};

TEST_F(PermitDurationTest, LeaderWithALowerValueWaitsForTheIssuedPermit) {
  start_task(60s);
  set_task_config({.permit_duration = 5s});
  site.crash_leader();
  expect_first_requeue_after(73s);
}

TEST_F(PermitDurationTest, RestoreWithALowerValueWaitsForTheIssuedPermit) {
  checks_replay = false;
  const MemoryStateStore older_backup = site.store;
  start_task(60s);
  const proto::AttemptKey key = robot.state.current_attempt();
  set_task_config({.permit_duration = 5s});
  site.restore_backup(older_backup);
  submit_task("a");
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  for (ScriptedRobot* current : {&robot, &other_robot}) {
    current->boot_with_journal();
    current->send_sync();
  }
  site.resume_site();
  expect_first_requeue_after(73s);
}

TEST_F(PermitDurationTest, HigherValueDoesNotExtendAStartedAttempt) {
  start_task(5s);
  set_task_config({.permit_duration = 60s});
  site.crash_leader();
  EXPECT_EQ(Duration{robot.send_sync().permit_duration_ns()}, 5s);
  expect_first_requeue_after(7s);
}

TEST_F(PermitDurationTest, ReloadDoesNotRaiseTheSitesMaximum) {
  start_task(600s);
  EXPECT_EQ(Duration{robot.send_sync().permit_duration_ns()}, 60s);
}

// The parameter says whether a second copy of the robot boots.
using Version1PermitTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(Boots, Version1PermitTest, testing::Bool());

TEST_P(Version1PermitTest, SilentRobotMayHoldTheLongestPermit) {
  TestSite site(make_site_config(), kLedgerVersion1);
  ScriptedRobot robot(site, 1);
  robot.boot_robot();
  site.call_ledger(make_submit_request("a"));
  proto::LedgerRequest requeue;
  requeue.mutable_resolve_task()->set_id("a");
  requeue.mutable_resolve_task()->set_attempt(robot.start_task().attempt());
  site.common_ledger_version = kLedgerVersion2;
  site.crash_leader();
  if (GetParam()) {
    robot.boot_robot();
    robot.send_sync();
  }
  site.advance_time(72min);
  EXPECT_EQ(site.call_ledger(requeue).status(), LedgerResponse::STATUS_OVERLOADED);
  site.advance_time(1min);
  EXPECT_EQ(site.call_ledger(requeue).status(), LedgerResponse::STATUS_OK);
}

}  // namespace
}  // namespace fleetbrain

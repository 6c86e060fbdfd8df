#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

using ResolutionTest = LedgerFixture;

TEST_F(ResolutionTest, OnlyAResolutionThatTookEffectIsConfirmedAgain) {
  set_task_config({.max_attempts = 1});
  for (const bool is_resolved : {false, true}) {
    const std::string id = is_resolved ? "resolved" : "reported";
    submit_task(id);
    const proto::AttemptKey key = robot.start_task();
    site.advance_time(kSilenceDuration);
    if (is_resolved) {
      resolve_task(id, key.attempt(), TASK_STATE_FAILED);
    }
    robot.report_outcome(key, Outcome::KIND_FAILED);
    EXPECT_EQ(resolve_task(id, key.attempt(), TASK_STATE_FAILED),
              is_resolved ? LedgerResponse::STATUS_OK : LedgerResponse::STATUS_CONFLICT);
  }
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

#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

TEST(RolloutTest, SecondRolloutWaitsForATaskWithoutAVersion) {
  ClusterConfig config = make_site_config();
  config.policy.other_versions = {{"v1", {}}, {"v2", {}}};
  TestSite site(config, kLedgerVersion2);
  ScriptedRobot robot(site, 1);
  robot.boot_with_journal();
  site.call_ledger(make_submit_request("a"));
  const proto::AttemptKey key = robot.start_task();
  site.common_ledger_version = kMaxLedgerVersion;
  site.reporting_brains.clear();
  const auto run_for = [&](Duration duration) {
    for (const BrainTime end_time = site.now + duration; site.now < end_time;) {
      for (const BrainConfig& brain : config.brains) {
        proto::LedgerRequest request;
        proto::LoadReport& report = *request.mutable_load_report();
        report.set_brain_id(brain.id.value);
        report.set_can_serve(true);
        report.set_capacity_hz(333);
        report.mutable_models()->add_warm_versions("v1");
        site.call_ledger(request);
      }
      robot.send_sync();
      site.advance_time(100ms);
    }
  };
  const auto start_rollout = [&](const std::string& version) {
    proto::LedgerRequest request;
    request.mutable_model_request()->set_action(proto::ModelRequest::ACTION_START_ROLLOUT);
    request.mutable_model_request()->set_version(version);
    request.mutable_model_request()->mutable_plan()->add_stage_percents(100);
    return site.call_ledger(request).status();
  };
  run_for(3s);
  ASSERT_EQ(start_rollout("v1"), LedgerResponse::STATUS_OK);
  run_for(3s);

  EXPECT_EQ(start_rollout("v2"), LedgerResponse::STATUS_OVERLOADED);
  EXPECT_EQ(robot.send_sync().model_version(), "");

  EXPECT_EQ(robot.report_outcome(key, Outcome::KIND_PICKED).model_version(), "v1");
  run_for(2s);
  EXPECT_EQ(start_rollout("v2"), LedgerResponse::STATUS_OK);
}

}  // namespace
}  // namespace fleetbrain

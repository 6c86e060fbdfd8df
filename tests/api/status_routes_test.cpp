#include "api/api_fixture.h"

namespace fleetbrain {
namespace {

using StatusRoutesTest = ApiFixture;

TEST_F(StatusRoutesTest, CountsRobotsByModeAndAccessPoint) {
  ScriptedRobot shed_robot(site, 2);
  shed_robot.boot_robot();
  ScriptedRobot(site, 3).boot_robot();
  robot.state.set_access_point("dock");
  robot.state.set_turnaround_us(61'500);
  shed_robot.state.set_access_point("dock");
  shed_robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_REFUSED);
  for (int second = 1; second <= 4; ++second) {
    shed_robot.state.set_tick_count(200 * second);
    shed_robot.state.set_fallback_tick_count(50 * second);
    robot.send_sync();
    shed_robot.send_sync();
    site.advance_time(1s);
  }
  const json status = get_json(kSitePath + "/status?history=1");
  EXPECT_EQ(status["robots"], json::parse(R"({"unknown": 0, "cloud": 1, "starting": 0,
      "no_reply": 0, "refused": 1, "offline": 1, "disabled": 0, "taken_over": 0})"));
  EXPECT_EQ(status["access_points"][1]["name"], "dock");
  EXPECT_EQ(status["access_points"][1]["robots"]["refused"], 1);
  EXPECT_EQ(status["history"], json::parse(R"([{"time": "2027-01-08T00:00:04.000Z",
      "cloud_robots": 1, "local_robots": 2, "ticks": 200, "fallback_ticks": 50,
      "turnaround_p50_ms": 61.5, "turnaround_p99_ms": 61.5,
      "queued_tasks": 0, "picked_tasks": 0,
      "capacity": {"brains": 4, "busy_fraction": null, "capacity_hz": 1332, "demand_hz": 0}}])"));

  json page = get_json(kSitePath + "/robots?mode=local&limit=1");
  EXPECT_EQ(page["robots"][0]["id"], 2);
  page = get_json(kSitePath + "/robots?mode=local&after=" + page["next"].dump());
  EXPECT_EQ(page["robots"][0]["mode"], "offline");
  EXPECT_EQ(page["next"], nullptr);
  EXPECT_EQ(get_json(kSitePath + "/robots?access_point=dock")["robots"].size(), 2);
}

TEST_F(StatusRoutesTest, SummarizesTheLinkReportsOfAnAccessPoint) {
  std::deque<ScriptedRobot> robots;
  for (std::uint32_t index = 0; index < 4; ++index) {
    ScriptedRobot& reporting_robot = robots.emplace_back(site, 10 + index);
    reporting_robot.boot_robot();
    reporting_robot.state.set_access_point("dock");
    proto::LinkReport& report = *reporting_robot.state.mutable_link();
    report.set_degradation(static_cast<proto::LinkDegradation>(index + 1));
    report.set_bytes_per_s(1000);
    report.set_queueing_delay_us(2000 * index);
    report.set_rate_reduction_percent(25 * index);
    report.set_size_reduction_percent(50);
    report.set_nominal_observation_bytes(2000 * index);
    reporting_robot.send_sync();
  }
  ScriptedRobot& backup_robot = robots.emplace_front(site, 20);
  backup_robot.boot_robot();
  backup_robot.state.set_access_point("dock");
  backup_robot.state.mutable_link()->set_bytes_per_s(500);
  proto::InterfaceReport& interface = *backup_robot.state.mutable_link()->mutable_interface();
  interface.set_name("wwan0");
  interface.set_is_backup(true);
  interface.set_is_metered(true);
  robots.pop_back();  // It goes offline, and its report no longer counts.
  for (int second = 0; second < 4; ++second) {
    for (ScriptedRobot& reporting_robot : robots) {
      reporting_robot.send_sync();
    }
    site.advance_time(1s);
  }
  const json access_points = get_json(kSitePath + "/status")["access_points"];
  EXPECT_FALSE(access_points.front().contains("link"));
  EXPECT_EQ(access_points.back()["link"], json::parse(R"({"degradation": "active_size",
      "bytes_per_s": 3000, "queueing_delay_ms": 2, "active_rate_fraction": 0.75,
      "active_size_fraction": 0.5, "active_rate_hz": 7.5, "nominal_rate_hz": 10,
      "active_observation_bytes": 1500, "nominal_observation_bytes": 3000,
      "backup_robots": 1, "unprotected_robots": 0, "metered_bytes_per_s": 500})"));
  EXPECT_EQ(get_json(kSitePath + "/robots/20")["interface"], json::parse(R"({"name": "wwan0",
      "backup": true, "metered": true, "unprotected": false})"));
}

TEST_F(StatusRoutesTest, FilteredPageHasBoundedWork) {
  std::deque<ScriptedRobot> robots;
  for (std::uint32_t robot_id = 2; robot_id <= 2500; ++robot_id) {
    robots.emplace_back(site, robot_id).boot_robot();
    robots.back().send_sync();
  }
  robots.back().state.set_access_point("far");
  robots.back().state.set_control_state(proto::SyncRequest::CONTROL_STATE_NO_REPLY);
  robots.back().send_sync();
  EXPECT_EQ(get_json(kSitePath + "/robots?mode=local")["robots"][0]["id"], 2500);
  EXPECT_EQ(get_json(kSitePath + "/robots?access_point=far"),
            json::parse(R"({"robots": [], "next": 2000})"));
  EXPECT_EQ(get_json(kSitePath + "/robots?access_point=far&after=2000")["robots"].size(), 1);
}

TEST_F(StatusRoutesTest, ShowsDemandAndBothRates) {
  EXPECT_EQ(get_json(kSitePath + "/status")["rate_hz"], nullptr);
  for (const std::uint32_t brain_id : {0, 1}) {
    proto::LedgerRequest request;
    proto::LoadReport& report = *request.mutable_load_report();
    report.set_brain_id(site.reporting_brains[brain_id].value);
    report.set_capacity_hz(400);
    report.set_demand_hz(300);
    report.set_site_demand_hz(100);
    report.set_site_robot_count(brain_id == 0 ? 30 : 10);
    report.set_robot_count(40);
    report.set_active_robot_count(15);
    report.set_shed_robot_count(5);
    report.set_required_horizon_ms(brain_id == 0 ? 0 : 650);
    report.set_rate_hz(10);
    report.set_min_rate_hz(5);
    report.set_idle_rate_hz(brain_id == 0 ? 3 : 7);
    site.call_ledger(request);
  }
  const json status = get_json(kSitePath + "/status");
  EXPECT_EQ(status["demand_hz"], 200);
  EXPECT_EQ(status["rate_hz"], 10);
  EXPECT_EQ(status["idle_rate_hz"], 4);
  EXPECT_EQ(status["brains"][0]["load"], 0.75);
  EXPECT_EQ(status["brains"][1]["idle_rate_hz"], 7);
  EXPECT_EQ(status["brains"][0]["idle_robots"], 20);
  EXPECT_EQ(status["brains"][0]["required_horizon_ms"], nullptr);
  EXPECT_EQ(status["brains"][1]["required_horizon_ms"], 650);
}

TEST_F(StatusRoutesTest, ReportsASilentBrainAsLost) {
  site.reporting_brains.pop_back();
  site.advance_time(10s);
  const json brains = get_json(kSitePath + "/status")["brains"];
  EXPECT_EQ(brains[0]["state"], "serving");
  EXPECT_EQ(brains[3]["state"], "lost");

  site.crash_leader();
  site.advance_time(10s);
  EXPECT_EQ(get_json(kSitePath + "/status")["brains"][3]["state"], "lost");
}

TEST_F(StatusRoutesTest, OfflineRobotKeepsItsAccessPointAndTimelineOnANewLeader) {
  robot.state.set_access_point("dock");
  site.advance_time(1s);
  robot.send_sync();
  site.advance_time(10s);
  const json expected_robot = get_json(kSitePath + "/robots/1");
  EXPECT_EQ(expected_robot["offline_since"], "2027-01-08T00:00:01.000Z");
  site.crash_leader();
  site.advance_time(10s);
  for (const char* key : {"mode", "access_point", "offline_since", "timeline"}) {
    EXPECT_EQ(get_json(kSitePath + "/robots/1")[key], expected_robot[key]) << key;
  }
}

TEST_F(StatusRoutesTest, OfflineTimeIsUnknownIfTheLeaderFailedBeforeRecordingIt) {
  robot.send_sync();
  site.advance_time(10s);
  robot.send_sync();
  site.advance_time(2s);
  site.crash_leader();
  site.advance_time(10s);
  const json offline_robot = get_json(kSitePath + "/robots/1");
  EXPECT_EQ(offline_robot["mode"], "offline");
  EXPECT_EQ(offline_robot["offline_since"], nullptr);
  EXPECT_EQ(offline_robot["timeline"].back()["start_unknown"], true);
}

TEST_F(StatusRoutesTest, SampleOmitsTheTicksOfAnOfflinePeriod) {
  robot.send_sync();
  site.advance_time(10s);
  robot.state.set_tick_count(2000);
  robot.state.set_fallback_tick_count(1900);
  robot.send_sync();
  site.advance_time(1s);
  EXPECT_EQ(get_json(kSitePath + "/status?history=1")["history"][0]["fallback_ticks"], 0);
}

TEST_F(StatusRoutesTest, RobotShowsWhyItIsLocalAndItsOwnersOnANewLeader) {
  site.advance_time(1s);
  robot.state.set_active_epoch(robot.state.standby_epoch());
  robot.send_sync();
  site.crash_leader();
  site.advance_time(1s);
  robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_REFUSED);
  robot.state.set_go_local_reason(proto::GoLocal::REASON_JOINT_MISMATCH);
  robot.send_sync();
  const json shown = get_json(kSitePath + "/robots/1");
  EXPECT_EQ(shown["reason"], "its joints differ from the policy's");
  std::vector<std::string> events;
  for (const json& event : shown["timeline"]) {
    events.push_back(event.value("event", "") + " " + event["owner"].value("epoch", ""));
  }
  EXPECT_THAT(events, testing::ElementsAre("booted 1", "standby_adopted 2", "mode_changed 2"));
}

TEST_F(StatusRoutesTest, EnrollsAndDisablesRobots) {
  EXPECT_EQ(post_json(kSitePath + "/robots/5/enroll", "")["key_generation"], 0);
  const json disabled = post_json(kSitePath + "/robots/1/disable", "");
  EXPECT_EQ(disabled["mode"], "disabled");
  EXPECT_EQ(disabled["owner"], nullptr);
  EXPECT_EQ(get_json(kSitePath + "/robots?mode=disabled")["robots"][0]["id"], 1);
  EXPECT_EQ(post_json(kSitePath + "/robots/1/enroll", "")["key_generation"], 1);
}

TEST_F(StatusRoutesTest, DelayedHttpRequestWithAKeyGenerationCannotUndoALaterOne) {
  const std::string robot_path = kSitePath + "/robots/1";
  const auto change_access = [&](const char* action, int key_generation, int expected_status) {
    return post_json(robot_path + action, json{{"key_generation", key_generation}}.dump(),
                     expected_status);
  };
  EXPECT_EQ(change_access("/disable", 0, 200)["key_generation"], 1);
  EXPECT_EQ(change_access("/disable", 0, 200)["key_generation"], 1);
  change_access("/enroll", 1, 200);
  change_access("/disable", 0, 409);
  change_access("/disable", -1, 400);
  EXPECT_NE(get_json(robot_path)["mode"], "disabled");
  change_access("/disable", 1, 200);
  change_access("/enroll", 1, 409);
  EXPECT_EQ(get_json(robot_path)["mode"], "disabled");
}

// Keeps a copy of each request, to deliver it again later.
struct RecordingLedger : LedgerClient {
  explicit RecordingLedger(TestSite& test_site) : site(test_site) {}
  void submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                      LedgerCallback callback) override {
    requests.push_back(request);
    site.submit_request(now, std::move(request), timeout, std::move(callback));
  }
  TestSite& site;
  std::vector<proto::LedgerRequest> requests;
};

TEST_F(StatusRoutesTest, DelayedDuplicateOfEnrollOrDisableChangesNothing) {
  RecordingLedger ledger(site);
  TokenSet tokens;
  tokens.add_token("admin", ApiRole::kAdmin);
  ApiHandler recorded_api(site.config, tokens, ledger);
  const std::string robot_path = kSitePath + "/robots/5";
  for (const std::string action :
       {"/enroll", "/disable", "/disable", "/enroll", "/enroll", "/disable", "/enroll"}) {
    recorded_api.handle_request(
        site.now, make_request("POST", robot_path + action),
        [](BrainTime, const HttpResponse& response) { EXPECT_EQ(response.status, 200); });
    site.run_due_work();
    const json expected_robot = get_json(robot_path);
    EXPECT_EQ(expected_robot["mode"] == "disabled", action == "/disable");
    for (const proto::LedgerRequest& request : ledger.requests) {
      site.call_ledger(request);
      EXPECT_EQ(get_json(robot_path), expected_robot) << action;
    }
  }
  EXPECT_EQ(get_json(robot_path)["key_generation"], 2);
}

}  // namespace
}  // namespace fleetbrain

#include <gmock/gmock.h>

#include "sim/checker/checker.h"
#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"
#include "sim/virtual/virtual_run.h"

namespace fleetbrain::sim {
namespace {

// Twelve robots on five brains, without roaming gaps or scene changes.
Scenario make_scenario(const std::string& fault_keys = {}) {
  const std::string fault = fault_keys.empty() ? "" : "faults = [{at_s = 1, " + fault_keys + "}]";
  Result<Scenario> scenario = parse_scenario(fault + R"(
duration_s = 6
warmup_s = 1
brains = {count = 5, replicas = 3}
wifi = {burst_interval_s = 0}
tasks = {per_robot_hour = 1500, pick_duration_s = 1, scene_changes_per_robot_hour = 0}
virtual = {requires_full_recovery = true}
sites = [{name = "a", robots = 12, robots_per_access_point = 6}]
)",
                                             "test.toml");
  EXPECT_TRUE(scenario) << scenario.error().message;
  return *std::move(scenario);
}

Report run_to_success(const Scenario& scenario) {
  Result<Report> report = simulate_and_check(scenario);
  EXPECT_EQ(describe_failure(report), "");
  return *std::move(report);
}

TEST(VirtualRunTest, HistoryDependsOnlyOnTheSeed) {
  Scenario scenario = make_scenario(R"(kind = "brain_kill", target = "leader:a")");
  const std::uint64_t hash = run_to_success(scenario).history_hash;
  EXPECT_EQ(run_to_success(scenario).history_hash, hash);
  ++scenario.seed;
  EXPECT_NE(run_to_success(scenario).history_hash, hash);
}

TEST(VirtualRunTest, HistoryDoesNotDependOnTheThreadCount) {
  Scenario scenario = make_scenario(R"(kind = "brain_kill", target = "leader:a")");
  scenario.warmup = 0s;
  scenario.duration = 1500ms;
  scenario.drain = 0s;
  scenario.brains.count = 300;  // Enough for several ledger lanes.
  scenario.sites[0].robot_count = 800;
  MemoryHistory history;
  ASSERT_TRUE(run_virtual(scenario, history, /*thread_count=*/3));
  EXPECT_EQ(check_history(scenario, history)->history_hash,
            simulate_and_check(scenario)->history_hash);
}

TEST(VirtualRunTest, NoReplayArrivesSoonerThanTheLinkAllows) {
  Scenario scenario = make_scenario();
  scenario.sites[0].wan_delay = 100ms;
  scenario.virtual_time.replay_fraction = 1;
  MemoryHistory history;
  ASSERT_TRUE(run_virtual(scenario, history, /*thread_count=*/1));
  std::map<std::pair<std::uint32_t, std::uint64_t>, Duration> request_times;
  Duration min_latency = 1h;
  ASSERT_TRUE(read_events(history, /*shard=*/0, [&](const Event& event) {
    if (const auto* request = std::get_if<RequestEvent>(&event)) {
      request_times.try_emplace({request->robot, request->sequence}, request->time);
    } else if (const auto* reply = std::get_if<ReplyEvent>(&event)) {
      min_latency =
          std::min(min_latency, reply->time - request_times.at({reply->robot, reply->sequence}));
    }
  }));
  EXPECT_GE(min_latency, 206ms);
  EXPECT_LT(min_latency, 300ms);
}

TEST(VirtualRunTest, RecordsEachFailedBatchUntilItsWorkerIsReady) {
  MemoryHistory history;
  ASSERT_TRUE(run_virtual(
      make_scenario(
          R"(kind = "bad_input", site = "a", count = 1, duration_s = 2, effect = "hang")"),
      history, /*thread_count=*/1));
  int failure_count = 0;
  ASSERT_TRUE(read_events(history, kRunShard, [&](const Event& event) {
    if (const auto* failure = std::get_if<WorkerFailureEvent>(&event)) {
      ++failure_count;
      EXPECT_EQ(failure->robots.size(), 1);
      EXPECT_NEAR(to_seconds(failure->duration), 3, 0.1);
    }
  }));
  EXPECT_GT(failure_count, 0);
}

TEST(VirtualRunTest, ForgedPacketsLeaveTheHistoryUnchanged) {
  Scenario scenario = make_scenario(R"(kind = "brain_kill", target = "leader:a")");
  const std::uint64_t hash = run_to_success(scenario).history_hash;
  scenario.virtual_time.forgery_fraction = 1;
  EXPECT_EQ(run_to_success(scenario).history_hash, hash);
}

TEST(VirtualRunTest, ContentionAddsTheAirtimeAndIsDeterministic) {
  Scenario scenario = make_scenario(R"(kind = "brain_kill", target = "leader:a")");
  scenario.control.observation_bytes = 8000;  // 2 ms at MCS 0.
  const double base_latency_ms = run_to_success(scenario).metrics.latency_p50_ms;
  scenario.wifi.model = WifiModel::kContention;
  scenario.wifi.mcs = 0;
  const Report report = run_to_success(scenario);
  EXPECT_GT(report.metrics.latency_p50_ms, base_latency_ms + 1);
  EXPECT_EQ(run_to_success(scenario).history_hash, report.history_hash);
}

// At wan_delay_ms=180, a round trip and a batch exceed the longest delay, so no chunk can be in
// time.
TEST(VirtualRunTest, ADistantPoolRefusesInsteadOfSendingLateChunks) {
  Result<Scenario> scenario = parse_scenario(R"(
duration_s = 10
brains = {count = 3, replicas = 3}
policy = {batch_base_ms = 60, per_robot_ms = 0.5, max_batch = 32}
control = {horizon_ms = 500}
wifi = {burst_interval_s = 0}
tasks = {per_robot_hour = 0}
sites = [{name = "a", robots = 45, wan_delay_ms = 100}]
)",
                                             "test.toml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  for (const Duration wan_delay : {100ms, 180ms}) {
    scenario->sites.front().wan_delay = wan_delay;
    const Result<Report> report = simulate_and_check(*scenario);
    ASSERT_TRUE(report) << report.error().message;
    EXPECT_EQ(report->metrics.violation_count, 0);
    EXPECT_EQ(report->metrics.go_local_count > 1000, wan_delay == 180ms);
  }
}

TEST(VirtualRunTest, ReplayedPacketsCostNoTickAndNoOwnerChange) {
  Scenario scenario = make_scenario();
  const ReportMetrics expected = run_to_success(scenario).metrics;
  scenario.virtual_time.replay_fraction = 1;
  const ReportMetrics metrics = run_to_success(scenario).metrics;
  EXPECT_EQ(metrics.fallback_ppm, 0);
  EXPECT_EQ(metrics.owner_changes_per_robot, expected.owner_changes_per_robot);
  EXPECT_EQ(metrics.picks_saved, expected.picks_saved);
}

// Each minimum is missed without the fault, so it shows that the fault took effect.
TEST(VirtualRunTest, EveryFaultTakesEffectAndBreaksNoPromise) {
  const std::string all_brains = R"(target = "brains:0-4", duration_s = 2)";
  const std::string link = R"(site = "a", access_point = 1, duration_s = 2)";
  const std::string robots = R"(site = "a", count = 6, duration_s = 2)";
  const struct {
    std::string kind;
    std::string keys;
    std::string report_key;
    double minimum;
  } cases[] = {
      {"ap_outage", link, "link_fallback_ppm", 50'000},
      {"wifi_degrade", link + ", base_delay_ms = 40", "latency_p99_ms", 80},
      {"brain_pause", all_brains, "fallback_ppm", 100'000},
      {"brain_kill", R"(target = "rack:1", restart_after_s = 1, disk = "empty")",
       "owner_changes_per_robot", 0.1},
      {"brain_kill", R"(target = "replicas:a", restart_after_s = 2)", "pick_save_p99_ms", 500},
      {"brain_slow", all_brains + ", factor = 5", "latency_p99_ms", 60},
      {"brain_zombie", R"(target = "random:1", duration_s = 2)", "fenced_chunk_count", 20},
      {"brain_drain", R"(target = "leader:a", restart_after_s = 1)", "owner_changes_per_robot",
       0.1},
      {"partition", all_brains + R"(, peers = "robots")", "fallback_ppm", 100'000},
      {"partition", R"(target = "followers:a:2", duration_s = 2, peers = "brains", one_way = true)",
       "pick_save_p99_ms", 500},
      {"robot_restart", robots + R"(, disk = "stale")", "power_on_fallback_ppm", 1000},
      {"robot_join", R"(site = "a", count = 3)", "robot_count", 15},
      {"task_burst", R"(site = "a", count = 30)", "picks_saved", 55},
      {"disk_slow", all_brains + ", factor = 500", "pick_save_p99_ms", 200},
      {"disk_full", all_brains, "pick_save_p99_ms", 500},
      {"robot_clone", robots, "fallback_ppm", 50'000},
      {"robot_pause", robots, "late_tick_fraction", 0.1},
  };
  for (const auto& [kind, keys, report_key, minimum] : cases) {
    SCOPED_TRACE(kind);
    Scenario scenario =
        make_scenario(std::string("kind = '").append(kind).append("', ").append(keys));
    scenario.expectations = {{report_key, /*is_maximum=*/false, minimum}};
    EXPECT_GT(run_to_success(scenario).metrics.picks_saved, 20);
  }
}

// These faults change no figure, so the trace shows their effect.
TEST(VirtualRunTest, ClockJumpAndBrainCloneCostNoTick) {
  const std::pair<std::string, std::string> cases[] = {
      {R"(kind = "clock_jump", offset_ms = -3600000)", "machine=0 steps its wall clock"},
      // The leader is brain 0, and its clone runs on machine 5.
      {R"(kind = "brain_clone", duration_s = 2)", "machine=5 site=0 role=recovering"},
  };
  for (const auto& [keys, expected_line] : cases) {
    const Scenario scenario = make_scenario(keys + R"(, target = "leader:a")");
    const ReportMetrics metrics = run_to_success(scenario).metrics;
    EXPECT_EQ(metrics.fallback_ppm, 0) << keys;
    EXPECT_GT(metrics.picks_saved, 20) << keys;
    MemoryHistory history;
    testing::internal::CaptureStdout();
    EXPECT_TRUE(run_virtual(scenario, history, /*thread_count=*/1, stdout));
    EXPECT_THAT(testing::internal::GetCapturedStdout(), testing::HasSubstr(expected_line));
  }
}

TEST(VirtualRunTest, FaultWithoutALiveTargetIsAnError) {
  Scenario scenario = make_scenario(R"(kind = "brain_kill", target = "brain:4")");
  scenario.faults.push_back(scenario.faults[0]);
  const Result<Report> report = simulate_and_check(scenario);
  EXPECT_EQ(report->get_exit_status(), ExitStatus::kError);
  EXPECT_THAT(report->errors, testing::Contains(testing::HasSubstr("faults[1]")));
}

TEST(VirtualRunTest, MissingRecoveryIsAViolation) {
  const Scenario scenario = make_scenario(R"(kind = "brain_kill", target = "followers:a:2")");
  EXPECT_THAT(describe_failure(simulate_and_check(scenario)), testing::HasSubstr("no recovery"));
}

}  // namespace
}  // namespace fleetbrain::sim

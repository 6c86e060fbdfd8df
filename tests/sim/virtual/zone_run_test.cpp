#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/checker/checker.h"
#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"
#include "sim/virtual/virtual_run.h"

namespace fleetbrain::sim {
namespace {

// Moves all robots to the region until 2 s.
const std::string kSlowHomeFault =
    "{at_s = 0, kind = 'brain_slow', target = 'zone:edge', factor = 100, duration_s = 2},";

// The 3 brains at home carry the 24 robots at less than 10 Hz.
Scenario make_zoned_scenario(const std::string& faults, const std::string& region_keys = {}) {
  Result<Scenario> scenario = parse_scenario("faults = [" + faults + R"(]
duration_s = 10
warmup_s = 3
brains = {replicas = 3}
policy = {max_batch = 1, batch_base_ms = 15}
wifi = {burst_interval_s = 0}
tasks = {per_robot_hour = 1500, pick_duration_s = 1, scene_changes_per_robot_hour = 0}
virtual = {requires_full_recovery = true}
sites = [{name = "a", robots = 24, home_zone = "edge"}]
[[zones]]
name = "edge"
brains = 3
wan_delay_ms = 2
wan_mbit_s = 100
[[zones]]
name = "region"
brains = 3
wan_delay_ms = 10
)" + region_keys,
                                             "test.toml");
  EXPECT_TRUE(scenario) << scenario.error().message;
  return *std::move(scenario);
}

ReportMetrics measure_zoned_run(const Scenario& scenario) {
  const Result<Report> report = simulate_and_check(scenario);
  EXPECT_EQ(describe_failure(report), "");
  return report ? report->metrics : ReportMetrics{};
}

TEST(ZoneRunTest, SiteKeepsPickingWithoutItsWan) {
  const ReportMetrics metrics = measure_zoned_run(make_zoned_scenario(
      kSlowHomeFault + "{at_s = 2, kind = 'wan_outage', zone = 'edge', duration_s = 8}"));
  EXPECT_GT(metrics.home_zone_fraction, 0.7);
  EXPECT_LT(metrics.home_zone_fraction, 1);
  EXPECT_GT(metrics.failover_p50_ms, 0);
  EXPECT_GT(metrics.worst_site_pick_rate_fraction, 0.6);
  EXPECT_EQ(metrics.mean_brain_count, 6);
}

TEST(ZoneRunTest, ArmsLeaveBrainsThatPauseRepeatedly) {
  std::string faults;
  for (int index = 0; index < 50; ++index) {
    faults +=
        fmt::format("{{at_s = {}, kind = 'brain_pause', target = 'zone:edge', duration_s = 0.05}},",
                    index / 5.0);
  }
  EXPECT_GT(measure_zoned_run(make_zoned_scenario("")).home_zone_fraction, 0.6);
  EXPECT_LT(measure_zoned_run(make_zoned_scenario(faults)).home_zone_fraction, 0.5);
}

TEST(ZoneRunTest, PreemptedBrainsNeverReturn) {
  const ReportMetrics metrics = measure_zoned_run(make_zoned_scenario(
      "{at_s = 2, kind = 'brain_preempt', target = 'zone:region:1', notice_s = 0},"
      "{at_s = 5, kind = 'brain_pause', target = 'zone:region', duration_s = 4},"
      "{at_s = 5, kind = 'brain_preempt', target = 'zone:region', notice_s = 1}"));
  EXPECT_NEAR(metrics.mean_brain_count, 3 + 0.2 + 2 * 0.6, 0.01);
}

TEST(ZoneRunTest, AutoscalerEndsTheNewestBrainsAboveItsMaximum) {
  Scenario scenario = make_zoned_scenario(
      "{at_s = 0, kind = 'brain_preempt', target = 'zone:region', notice_s = 0},"
      "{at_s = 0, kind = 'brain_join', zone = 'region', count = 8},"
      "{at_s = 3, kind = 'brain_slow', target = 'zone:edge', factor = 100, duration_s = 2}",
      "is_ephemeral = true\nmax_brains = 1\nstart_delay_s = 1");
  scenario.duration = 40s;
  MemoryHistory history;
  ASSERT_TRUE(run_virtual(scenario, history, /*thread_count=*/1));
  const Result<Report> report = check_history(scenario, history);
  EXPECT_EQ(describe_failure(report), "");
  EXPECT_LT(report->metrics.home_zone_fraction, 1);
  std::vector<std::uint32_t> terminated_brains;
  std::set<std::uint32_t> exited_brains;
  ASSERT_TRUE(read_events(history, kRunShard, [&](const Event& event) {
    if (const auto* termination = std::get_if<BrainTerminationEvent>(&event)) {
      terminated_brains.push_back(termination->brain);
    } else if (const auto* exit = std::get_if<BrainExitEvent>(&event)) {
      exited_brains.insert(exit->brain);
    }
  }));
  EXPECT_THAT(terminated_brains, testing::ElementsAre(13, 12, 11, 10, 9, 8, 7));
  EXPECT_THAT(exited_brains, testing::ElementsAre(3, 4, 5, 7, 8, 9, 10, 11, 12, 13));
}

TEST(ZoneRunTest, LoadChangeScalesTheArrivals) {
  const auto count_tasks = [](const std::string& faults) {
    return static_cast<double>(measure_zoned_run(make_zoned_scenario(faults)).tasks_accepted);
  };
  EXPECT_NEAR(count_tasks(""), 130, 35);
  EXPECT_NEAR(count_tasks("{at_s = 0, kind = 'load_change', factor = 0}"), 30, 17);
}

TEST(ZoneRunTest, SaturatedWanGivesOneHistoryForAnyThreadCount) {
  Scenario scenario = make_zoned_scenario("");
  scenario.warmup = scenario.drain = 0s;
  scenario.duration = 1500ms;
  scenario.policy = {};
  scenario.zones[0].wan.mbit_s = 2;
  scenario.sites[0].robot_count = 800;
  MemoryHistory history;
  ASSERT_TRUE(run_virtual(scenario, history, /*thread_count=*/3));
  EXPECT_EQ(check_history(scenario, history)->history_hash,
            simulate_and_check(scenario)->history_hash);
}

}  // namespace
}  // namespace fleetbrain::sim

#include <gtest/gtest.h>

#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

// 24 busy arms offer twice their access point's airtime: 5 requests a second of each fit.
void check_saturated_link(const std::string& keys) {
  const Result<Scenario> scenario = parse_scenario(keys + R"(
duration_s = 12
drain_s = 0
brains = {count = 5, replicas = 3}
control = {horizon_ms = 1000, min_rate_hz = 3, observation_bytes = 16384}
wifi.burst_interval_s = 0
tasks = {per_robot_hour = 2000, pick_duration_s = 20, scene_changes_per_robot_hour = 0}
expect = {max_avoidable_fallback_ppm = 1000, min_chunk_rate_hz = 4}
sites = [{name = "a", robots = 24, robots_per_access_point = 24}]
)",
                                                   "test.toml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const Result<Report> report = simulate_and_check(*scenario);
  ASSERT_EQ(describe_failure(report), "");
  EXPECT_EQ(report->get_exit_status(), ExitStatus::kSuccess);
}

TEST(LinkControlTest, ASaturatedAccessPointCostsRateAndNoFallback) {
  for (const char* keys :
       {"wifi.access_point_mbit_s = 19", "wifi.access_point_mbit_s = 19\nwifi.queue_ms = 1000",
        "wifi.access_point_mbit_s = 38\nwifi.background_mbit_s = 19",
        R"(wifi.access_point_mbit_s = 19
faults = [
  {at_s = 0, kind = "partition", target = "followers:a:2", peers = "brains", duration_s = 12},
  {at_s = 1.5, kind = "partition", target = "leader:a", peers = "brains", duration_s = 10}])"}) {
    SCOPED_TRACE(keys);
    check_saturated_link(keys);
  }
}

TEST(LinkControlTest, StallsOfTheRobotsHostDoNotHideAQueue) {
  std::string faults;
  for (int index = 0; index < 80; ++index) {
    faults += R"({kind = "robot_pause", site = "a", count = 24, duration_s = 0.015, at_s = )" +
              std::to_string(0.14 * index) + "},";
  }
  check_saturated_link("wifi.access_point_mbit_s = 19\nfaults = [" + faults + "]");
}

}  // namespace
}  // namespace fleetbrain::sim

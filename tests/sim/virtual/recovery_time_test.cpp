#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

// The workload of scenarios/limits/busy_fleet.toml, without roaming gaps and scene changes.
void check_camera_fleet(const std::string& keys) {
  const Result<Scenario> scenario = parse_scenario(keys + R"(
drain_s = 0
policy = {batch_base_ms = 14, per_robot_ms = 10, idle = "hold"}
control = {observation_bytes = 20000, min_observation_bytes = 5000}
wifi.burst_interval_s = 0
tasks.scene_changes_per_robot_hour = 0
)",
                                                   "test.toml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const Result<Report> report = simulate_and_check(*scenario);
  EXPECT_EQ(describe_failure(report), "");
}

TEST(RecoveryTimeTest, HeldArmsLeaveAKilledOwnerAsSoonAsWorkingOnes) {
  check_camera_fleet(R"(
warmup_s = 14
duration_s = 2
brains = {count = 5, replicas = 3}
tasks.per_robot_hour = 0
sites = [{name = "a", robots = 150}]
faults = [{at_s = 0, kind = "brain_kill", target = "rack:4"}]
expect = {min_failover_p50_ms = 1, max_failover_p50_ms = 280})");
}

TEST(RecoveryTimeTest, ArmsThatLoseBothBrainsAndMostSeedsFindAnOwnerInTime) {
  check_camera_fleet(R"(
warmup_s = 14
duration_s = 2
brains.count = 20
tasks.per_robot_hour = 100
sites = [{name = "a", robots = 300}]
faults = [{at_s = 0, kind = "brain_kill", target = "brains:12-19"}]
expect = {max_failover_p99_ms = 650, max_avoidable_fallback_ppm = 2000})");
}

TEST(RecoveryTimeTest, HeldArmsKeepTheirCoverageIntoAnOutageAndReturnInTime) {
  check_camera_fleet(R"(
warmup_s = 14
duration_s = 3
brains = {count = 3, replicas = 3, racks = 3}
tasks.per_robot_hour = 0
sites = [{name = "a", robots = 60}]
faults = [{at_s = 0, kind = "ap_outage", site = "a", access_point = 0, duration_s = 2}]
expect = {min_link_fallback_ppm = 1, max_avoidable_fallback_ppm = 10000})");
}

TEST(RecoveryTimeTest, TheSpreadOfBootsAlsoSpreadsTheFirstRequests) {
  check_camera_fleet(R"(
warmup_s = 1
duration_s = 1
brains = {count = 5, workers = 3}
wifi.loss = 0
sites = [{name = "a", robots = 100}]
expect.max_cold_start_ms = 550)");
}

TEST(RecoveryTimeTest, StallsOfTheRobotsHostCostNoImageQuality) {
  std::string faults;
  for (int index = 0; index < 150; ++index) {
    faults += fmt::format(
        R"({{at_s = {}, kind = "robot_pause", site = "a", count = 10, duration_s = {}}},)",
        0.13 * index, 0.008 + 0.013 * (index % 5));
  }
  // The slow start ends after 12 s without stalls.
  check_camera_fleet("faults = [" + faults + R"(]
warmup_s = 0
duration_s = 20
brains = {count = 3, replicas = 3, racks = 3}
tasks.per_robot_hour = 2000
sites = [{name = "a", robots = 10}]
expect = {min_late_tick_fraction = 0.1, min_active_observation_bytes_mean = 13000})");
}

}  // namespace
}  // namespace fleetbrain::sim

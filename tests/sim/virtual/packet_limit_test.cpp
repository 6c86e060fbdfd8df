#include <gtest/gtest.h>

#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

// The brain can receive about 80 of the 120 requests a second, and its policy is far faster.
TEST(PacketLimitTest, LowersTheRateAndKeepsCloudControl) {
  const Result<Scenario> scenario = parse_scenario(R"(
duration_s = 10
brains = {count = 1, replicas = 1}
control = {observation_bytes = 65536}
wifi = {burst_interval_s = 0}
tasks = {per_robot_hour = 600, scene_changes_per_robot_hour = 0}
virtual = {receive_time_per_mib_ms = 120}
sites = [{name = "a", robots = 12}]
expect = {max_avoidable_fallback_ppm = 1000, min_chunk_rate_hz = 5, max_chunk_rate_hz = 8}
)",
                                                   "test.toml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const Result<Report> report = simulate_and_check(*scenario);
  ASSERT_EQ(describe_failure(report), "");
  EXPECT_EQ(report->get_exit_status(), ExitStatus::kSuccess);
}

}  // namespace
}  // namespace fleetbrain::sim

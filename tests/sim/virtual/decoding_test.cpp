#include <gtest/gtest.h>

#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

// The brains can decode 300 of the 360 requests a second, and their policy is far faster.
TEST(DecodingTest, LowersTheRateAndKeepsCloudControlThroughAPause) {
  const Result<Scenario> scenario = parse_scenario(R"(
duration_s = 10
brains = {count = 3, replicas = 3}
control = {min_rate_hz = 3}
wifi = {burst_interval_s = 0}
tasks = {per_robot_hour = 600, scene_changes_per_robot_hour = 0}
virtual = {decoders = 2, decoding_time_ms = 20}
sites = [{name = "a", robots = 36}]
faults = [{kind = "brain_pause", at_s = 4, duration_s = 1, target = "brain:2"}]
expect = {max_avoidable_fallback_ppm = 1000, min_chunk_rate_hz = 5.5, max_chunk_rate_hz = 8}
)",
                                                   "test.toml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const Result<Report> report = simulate_and_check(*scenario);
  ASSERT_EQ(describe_failure(report), "");
  EXPECT_EQ(report->get_exit_status(), ExitStatus::kSuccess);
}

}  // namespace
}  // namespace fleetbrain::sim

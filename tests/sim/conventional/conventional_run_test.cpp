#include "sim/conventional/conventional_run.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/checker/checker.h"
#include "sim/fuzz/fuzzer.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Field;
using ::testing::HasSubstr;

Scenario make_scenario(std::uint32_t robot_count, std::vector<Fault> faults = {}) {
  Scenario scenario{.duration = 8s, .warmup = 2s, .drain = 1s};
  scenario.brains = {.count = 5, .replica_count = 3};
  scenario.wifi.burst_interval = {};
  scenario.tasks.per_robot_hour = 0;
  scenario.sites = {{.name = "north", .robot_count = robot_count}};
  scenario.faults = std::move(faults);
  return scenario;
}

Report run_model(const Scenario& scenario, const ConventionalSettings& settings = {}) {
  MemoryHistory history;
  CHECK(run_conventional(scenario, settings, history));
  return *check_history(scenario, history);
}

TEST(ConventionalRunTest, ServesALightLoadWithoutViolationOrFallback) {
  const Report report = run_model(make_scenario(40));
  EXPECT_EQ(report.get_exit_status(), ExitStatus::kSuccess);
  EXPECT_EQ(report.metrics.avoidable_fallback_ppm, 0);
  EXPECT_GT(report.metrics.chunk_rate_hz, 9.7);
  EXPECT_EQ(run_model(make_scenario(40)).history_hash, report.history_hash);
}

TEST(ConventionalRunTest, ContentionCollapsesACellWithTooManySmallRequests) {
  for (const std::uint32_t robot_count : {40, 500}) {
    Scenario scenario = make_scenario(robot_count);
    scenario.brains.count = 30;
    scenario.sites[0].robots_per_access_point = robot_count;
    EXPECT_GT(run_model(scenario).metrics.chunk_rate_hz, 9.5);
    scenario.wifi.model = WifiModel::kContention;
    EXPECT_NEAR(run_model(scenario).metrics.chunk_rate_hz, robot_count == 40 ? 10 : 0, 2);
  }
}

TEST(ConventionalRunTest, CheckerCatchesTwoBrainsSteeringOneArm) {
  const Scenario scenario =
      make_scenario(40, {{.at = 1s, .kind = FaultKind::kBrainZombie, .duration = 3s}});
  const Report report = run_model(scenario);
  EXPECT_EQ(report.get_exit_status(), ExitStatus::kPromiseViolated);
  EXPECT_THAT(report.violations,
              Contains(AllOf(Field(&Violation::promise, "P6"),
                             Field(&Violation::message, HasSubstr("steered the robot again")))));

  const Result<Report> fenced_report = simulate_and_check(scenario);
  ASSERT_TRUE(fenced_report);
  EXPECT_EQ(fenced_report->get_exit_status(), ExitStatus::kSuccess);
  EXPECT_GT(fenced_report->metrics.fenced_chunk_count, 0);
}

TEST(ConventionalRunTest, FailoverTakesTheLeaseTimeout) {
  const Scenario scenario = make_scenario(40, {{.at = 1s, .kind = FaultKind::kBrainKill}});
  const Report report = run_model(scenario, {.lease_timeout = 1500ms});
  EXPECT_GT(report.metrics.recovery_max_ms, 1500);
  EXPECT_LT(report.metrics.recovery_max_ms, 2000);
}

TEST(ConventionalRunTest, SendsLateChunksInOverload) {
  const Report report = run_model(make_scenario(500));
  EXPECT_GT(report.metrics.late_chunk_fraction, 0.9);
  EXPECT_EQ(report.metrics.go_local_count, 0);
}

TEST(ConventionalRunTest, RefusesAFaultThatItDoesNotModel) {
  MemoryHistory history;
  const Result<> result = run_conventional(
      make_scenario(4, {{.kind = FaultKind::kPartition, .duration = 1s}}), {}, history);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("partition"));
}

}  // namespace
}  // namespace fleetbrain::sim

#include <gmock/gmock.h>

#include <set>

#include "sim/checker/checker.h"
#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"
#include "sim/virtual/virtual_run.h"

namespace fleetbrain::sim {
namespace {

TEST(TaskFeaturesTest, ZonesRetriesAndEventsKeepThePromisesAcrossARestore) {
  const Result<Scenario> scenario = parse_scenario(R"(
duration_s = 40
drain_s = 120
brains = {count = 6, replicas = 3}
virtual = {requires_full_recovery = true, resolves_doubts = true, retries_failed_tasks = true}
sites = [{name = "a", robots = 6}]
faults = [{at_s = 15, kind = "ledger_backup", site = "a"},
          {at_s = 25, kind = "ledger_restore", site = "a", duration_s = 1}]
[tasks]
per_robot_hour = 900
pick_duration_s = 0.5
failure_fraction = 0.7
zones = 3
follows_events = true
)",
                                                   "test.toml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  MemoryHistory history;
  ASSERT_TRUE(run_virtual(*scenario, history, /*thread_count=*/1));
  EXPECT_EQ(describe_failure(check_history(*scenario, history)), "");
  std::set<std::string> types;
  EXPECT_TRUE(read_events(history, kRobotShardCount, [&](const Event& event) {
    if (const auto* page = std::get_if<EventPageEvent>(&event)) {
      for (const EventFeedEntry& entry : page->entries) {
        types.insert(entry.type);
      }
    }
  }));
  EXPECT_THAT(types, testing::IsSupersetOf({"picked", "failed", "retried", "ledger_restored"}));
}

TEST(TaskFeaturesTest, ReusedIdsKeepThePromisesAcrossARestoreAndAReinstatement) {
  const Result<Scenario> scenario = parse_scenario(R"(
duration_s = 50
drain_s = 120
brains = {count = 4, replicas = 3}
tasks = {per_robot_hour = 900, pick_duration_s = 0.5}
virtual = {requires_full_recovery = true, retention_days = 1}
sites = [{name = "a", robots = 6}]
faults = [{at_s = 5, kind = "ledger_backup", site = "a"},
          {at_s = 10, kind = "ledger_archive", site = "a", offset_ms = 172800000},
          {at_s = 12, kind = "id_reuse", site = "a", count = 5},
          {at_s = 20, kind = "ledger_restore", site = "a", duration_s = 1},
          {at_s = 35, kind = "ledger_reinstate", site = "a", duration_s = 1}]
)",
                                                   "test.toml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  MemoryHistory history;
  ASSERT_TRUE(run_virtual(*scenario, history, /*thread_count=*/1));
  EXPECT_EQ(describe_failure(check_history(*scenario, history)), "");
  int reuse_count = 0;
  int reset_count = 0;
  EXPECT_TRUE(read_events(history, kRobotShardCount, [&](const Event& event) {
    reuse_count += std::holds_alternative<IdReuseEvent>(event) ? 1 : 0;
    reset_count += std::holds_alternative<LedgerResetEvent>(event) ? 1 : 0;
  }));
  EXPECT_EQ(reuse_count, 5);
  EXPECT_EQ(reset_count, 2);
}

}  // namespace
}  // namespace fleetbrain::sim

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

}  // namespace
}  // namespace fleetbrain::sim

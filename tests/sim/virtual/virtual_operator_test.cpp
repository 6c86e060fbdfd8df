#include <gmock/gmock.h>

#include <set>

#include "sim/checker/checker.h"
#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"
#include "sim/virtual/virtual_run.h"

namespace fleetbrain::sim {
namespace {

using testing::Contains;
using testing::Field;
using testing::SizeIs;

class VirtualOperatorTest : public testing::Test {
 protected:
  // Returns the run's failure, or an empty string.
  std::string run_faults(const std::string& faults) {
    const Result<Scenario> scenario = parse_scenario("faults = [" + faults + R"(]
duration_s = 12
warmup_s = 2
drain_s = 60
brains = {count = 6, replicas = 3}
tasks = {per_robot_hour = 3600, pick_duration_s = 1}
virtual = {requires_full_recovery = true, resolves_doubts = true}
sites = [{name = "a", robots = 4}]
)",
                                                     "test.toml");
    if (!scenario) {
      return scenario.error().message;
    }
    EXPECT_TRUE(run_virtual(*scenario, history_, /*thread_count=*/1));
    return describe_failure(check_history(*scenario, history_));
  }

  // Returns the events of the run and of the site.
  template <typename EventType>
  std::vector<EventType> list_events() {
    std::vector<EventType> events;
    for (const std::uint32_t shard : {kRunShard, kRobotShardCount}) {
      EXPECT_TRUE(read_events(history_, shard, [&](const Event& event) {
        if (const auto* value = std::get_if<EventType>(&event)) {
          events.push_back(*value);
        }
      }));
    }
    return events;
  }

  // The number of generations that have added picks to the feed, less one.
  std::uint64_t get_last_generation_index() {
    std::set<std::uint64_t> generations{0};
    for (const FeedPageEvent& page : list_events<FeedPageEvent>()) {
      generations.insert(page.after_position >> kFeedSequenceBits);
    }
    return generations.size() - 1;
  }

 private:
  MemoryHistory history_;
};

constexpr const char* kBackup = R"({at_s = 0, kind = "ledger_backup", site = "a"},)";

TEST_F(VirtualOperatorTest, ChangesTheMembers) {
  ASSERT_EQ(run_faults(R"({at_s = 1, kind = "member_change", site = "a", count = 5})"), "");
  EXPECT_THAT(list_events<ReplicasEvent>().back().brains, SizeIs(5));
}

TEST_F(VirtualOperatorTest, RestoresOneBackupTwiceAndResolvesTheDoubts) {
  ASSERT_EQ(run_faults(std::string(kBackup) + R"(
      {at_s = 1, kind = "ledger_restore", site = "a", duration_s = 0.1},
      {at_s = 6, kind = "ledger_restore", site = "a", duration_s = 0.1})"),
            "");
  EXPECT_EQ(get_last_generation_index(), 2);
  EXPECT_THAT(list_events<ResolveEvent>(), Contains(Field(&ResolveEvent::status, 200)));
}

TEST_F(VirtualOperatorTest, ARestoreOfOneReplicaStartsNoGeneration) {
  ASSERT_EQ(run_faults(std::string(kBackup) +
                       R"({at_s = 3, kind = "replica_restore", site = "a", duration_s = 1})"),
            "");
  EXPECT_EQ(get_last_generation_index(), 0);
}

TEST_F(VirtualOperatorTest, ForcesARecovery) {
  ASSERT_EQ(
      run_faults(R"({at_s = 1, kind = "forced_recovery", site = "a", count = 1, duration_s = 1})"),
      "");
  EXPECT_EQ(get_last_generation_index(), 1);
}

TEST_F(VirtualOperatorTest, DeclaresAMemberLostWithinTheGeneration) {
  ASSERT_EQ(
      run_faults(R"({at_s = 1, kind = "member_loss", site = "a", count = 1, duration_s = 1})"), "");
  EXPECT_EQ(get_last_generation_index(), 0);
  EXPECT_THAT(list_events<ReplicasEvent>().back().brains, SizeIs(2));
}

TEST_F(VirtualOperatorTest, CancelsOpenTasks) {
  ASSERT_EQ(run_faults(R"({at_s = 1, kind = "task_cancel", site = "a", count = 40})"), "");
  for (const std::uint32_t status : {200, 409}) {
    EXPECT_GT(std::ranges::count(list_events<ResolveEvent>(), status, &ResolveEvent::status), 0);
  }
}

TEST_F(VirtualOperatorTest, TaskThatCrashesEveryArmFails) {
  ASSERT_EQ(
      run_faults(R"({at_s = 1, kind = "bad_tasks", site = "a", count = 2, defect = "crash"})"), "");
  EXPECT_EQ(std::ranges::count_if(list_events<TaskReadEvent>(),
                                  [](const TaskReadEvent& read) {
                                    return read.is_final && read.state == TaskState::kFailed;
                                  }),
            2);
}

TEST_F(VirtualOperatorTest, ARevocationOutlivesARestore) {
  ASSERT_EQ(run_faults(std::string(kBackup) + R"(
      {at_s = 1, kind = "robot_revoke", site = "a", duration_s = 9},
      {at_s = 3, kind = "ledger_restore", site = "a", duration_s = 0.1})"),
            "");
  EXPECT_THAT(list_events<FaultEndEvent>(), SizeIs(3));
}

TEST_F(VirtualOperatorTest, ReportsARestoreWithoutABackup) {
  EXPECT_THAT(run_faults(R"({at_s = 1, kind = "ledger_restore", site = "a", duration_s = 1})"),
              testing::HasSubstr("(ledger_restore a) was not applied"));
}

}  // namespace
}  // namespace fleetbrain::sim

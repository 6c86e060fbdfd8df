// Crashes the robot, its owner and the site's leader at every step of a pick.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "system/pick_crash/pick_world.h"

namespace fleetbrain {
namespace {

using enum PickStage;

enum class RobotDisk { kKept, kStale, kEmpty };

struct Crash {
  const char* name;
  std::optional<RobotDisk> robot_disk;  // std::nullopt: the robot does not crash.
  bool crashes_owner = false;
  bool crashes_leader = false;
  Duration downtime = 1s;
};

// A downtime of 12 s outlasts every attempt timeout.
const std::array kCrashes = {
    Crash{"Owner", std::nullopt, true, false},
    Crash{"Leader", std::nullopt, false, true},
    Crash{"OwnerAndLeader", std::nullopt, true, true},
    Crash{"RobotWithKeptDisk", RobotDisk::kKept},
    Crash{"RobotWithStaleDisk", RobotDisk::kStale},
    Crash{"RobotWithEmptyDisk", RobotDisk::kEmpty},
    Crash{"RobotForLongWithKeptDisk", RobotDisk::kKept, false, false, 12s},
    Crash{"RobotForLongWithEmptyDisk", RobotDisk::kEmpty, false, false, 12s},
    Crash{"AllWithKeptDisk", RobotDisk::kKept, true, true},
    Crash{"AllWithStaleDisk", RobotDisk::kStale, true, true},
    Crash{"AllWithEmptyDisk", RobotDisk::kEmpty, true, true},
};

// The task must be in doubt exactly if `started` was committed and no record of the outcome is
// left. A request that was passing through a crashed brain may or may not have been committed.
std::set<proto::TaskState> get_expected_states(const Crash& crash, PickStage stage) {
  const bool has_record = crash.robot_disk == RobotDisk::kKept && stage >= kOutcomeJournaled;
  if (!crash.robot_disk || has_record || stage < kPermitRequestArrived ||
      stage >= kOutcomeCommitted) {
    return {proto::TASK_STATE_PICKED};
  }
  if (crash.crashes_leader && (stage == kPermitRequestArrived || stage == kOutcomeArrived)) {
    return {proto::TASK_STATE_PICKED, proto::TASK_STATE_IN_DOUBT};
  }
  return {stage == kOutcomeArrived ? proto::TASK_STATE_PICKED : proto::TASK_STATE_IN_DOUBT};
}

void apply_crash(PickWorld& world, const Crash& crash, const std::string& stale_journal) {
  std::set<std::uint32_t> brain_indices;
  if (crash.crashes_owner) {
    brain_indices.insert(world.get_owner());
  }
  if (crash.crashes_leader) {
    brain_indices.insert(world.get_leader());
  }
  for (const std::uint32_t index : brain_indices) {
    world.crash_brain(index);
  }
  if (crash.robot_disk) {
    world.crash_robot();
    if (crash.robot_disk != RobotDisk::kKept) {
      world.journal = crash.robot_disk == RobotDisk::kStale ? stale_journal : "";
    }
  }
  world.run_for(crash.downtime);
  for (const std::uint32_t index : brain_indices) {
    world.start_brain(index);
  }
  if (crash.robot_disk) {
    world.start_robot();
  }
}

void check_crash(const Crash& crash, PickStage stage) {
  PickWorld world;
  world.submit_task("earlier");
  ASSERT_TRUE(world.run_until(kOutcomeAcknowledged));
  const std::string stale_journal = world.journal;
  world.submit_task("task");
  ASSERT_TRUE(world.run_until(stage));

  apply_crash(world, crash, stale_journal);
  world.run_for(10s);

  const proto::Task task = world.get_task("task");
  const bool is_picked = task.state() == proto::TASK_STATE_PICKED;
  EXPECT_THAT(get_expected_states(crash, stage), testing::Contains(task.state()));
  EXPECT_EQ(task.alarm(), proto::ALARM_NONE);
  EXPECT_EQ(world.grasp_counts["task"], is_picked || stage >= kGrasped ? 1 : 0);
  EXPECT_EQ(world.place_counts["task"], is_picked || stage >= kPlaced ? 1 : 0);
  EXPECT_EQ(world.grasp_counts["earlier"], 1);
  EXPECT_EQ(world.get_picks().picks_size(), is_picked ? 2 : 1);
  EXPECT_TRUE(world.is_robot_under_cloud_control());

  world.submit_task("later");
  EXPECT_TRUE(world.run_until(kOutcomeAcknowledged));
  EXPECT_EQ(world.place_counts["later"], 1);
}

class PickCrashTest : public testing::TestWithParam<Crash> {};

TEST_P(PickCrashTest, ItemMovesAtMostOnceAndIsCountedOrInDoubt) {
  for (int stage = 0; stage <= static_cast<int>(kOutcomeAcknowledged); ++stage) {
    SCOPED_TRACE(testing::Message() << "stage=" << stage);
    check_crash(GetParam(), static_cast<PickStage>(stage));
  }
}

INSTANTIATE_TEST_SUITE_P(Crashes, PickCrashTest, testing::ValuesIn(kCrashes),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace fleetbrain

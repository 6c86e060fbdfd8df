#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "raft/simulated_group.h"
#include "support/common/check.h"

namespace fleetbrain::raft {

// Scripted tests on a SimulatedGroup. Each ends by checking that no violation occurred.
class GroupFixture : public ::testing::Test {
 protected:
  // Starts all members and waits until they have converged.
  void start_group(const GroupSettings& settings) {
    expect_no_violation();
    group.emplace(settings);
    group->start_stopped_members();
    CHECK(wait_for_convergence());
  }

  bool wait_for_convergence(Duration timeout = 5s) {
    return group->run_until([this] { return group->has_converged(); }, timeout);
  }

  bool wait_for_leader(Duration timeout = 5s) {
    return group->run_until([this] { return group->find_leader() != nullptr; }, timeout);
  }

  SimulatedMember& get_leader() {
    CHECK(group->find_leader() != nullptr);
    return *group->find_leader();
  }

  // Returns the voter `offset` ids after the leader.
  SimulatedMember& get_follower(std::uint32_t offset) {
    return group->members[(get_leader().id.value + offset) % group->settings.voter_count];
  }

  // Returns the index of the last command, once the leader has applied it.
  LogIndex commit_commands(std::size_t count) {
    SimulatedMember& leader = get_leader();
    CHECK(group->propose_command(leader, count));
    const LogIndex index = group->get_status(leader).last_position.index;
    EXPECT_TRUE(group->run_until([&] { return leader.machine.get_index() >= index; }, 5s));
    return index;
  }

  void stop_all_members() {
    for (SimulatedMember& member : group->members) {
      group->stop_member(member);
    }
  }

  void restart_with_disk(SimulatedMember& member, DiskImage image) {
    group->replace_disk(member, std::move(image));
    group->start_member(member);
  }

  void force_recovery(SimulatedMember& member) {
    ASSERT_TRUE(member.node->force_recovery(group->now));
    group->process_output(member);
  }

  void expect_no_violation() {
    if (group) {
      EXPECT_EQ(group->checker.get_violation(), "");
    }
  }

  void TearDown() override { expect_no_violation(); }

  std::optional<SimulatedGroup> group;
};

}  // namespace fleetbrain::raft

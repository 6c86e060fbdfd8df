#include <gmock/gmock.h>

#include "raft/configuration.h"
#include "raft/group_fixture.h"
#include "raft/member_ids.h"

namespace fleetbrain::raft {
namespace {

using ::testing::HasSubstr;

class HistoryTest : public GroupFixture {
 protected:
  // Returns the generation that the member proposes.
  std::uint32_t restore_member(SimulatedMember& member, const MachineState& backup,
                               const std::vector<MemberId>& voters) {
    const std::uint32_t generation = get_next_generation(0, group->get_wall_time());
    DiskImage image(make_restored_state(voters, backup.metadata, generation));
    image.machine.hash = backup.hash;
    group->replace_disk(member, std::move(image));
    group->run_for(1s);
    group->start_member(member);
    member.node->set_seed_members(voters);  // A restore takes its voters from the seed members.
    return generation;
  }

  bool wait_for_leadership(const SimulatedMember& member) {
    return group->run_until([&] { return member.node->is_ready_leader(); }, 10s);
  }

  [[nodiscard]] std::ptrdiff_t count_leaders() const {
    return std::ranges::count_if(group->members, [](const SimulatedMember& member) {
      return member.node && member.node->get_role() == Role::kLeader;
    });
  }

  // Changes the voters from {0, 1, 2} to {2, 3, 4}, and restarts 0, 1 and 2 from their earlier
  // disks, with no link to 3 and 4. Returns the index of the last committed command.
  LogIndex roll_back_replaced_voters(const std::vector<MemberId>& seed_members) {
    start_group({.spare_count = 2});
    std::vector<DiskImage> old_disks;
    old_disks.reserve(group->members.size());
    for (const SimulatedMember& member : group->members) {
      old_disks.push_back(member.disk.get_synced_image());
    }
    EXPECT_TRUE(get_leader().node->change_membership(group->now, make_ids({2, 3, 4})));
    group->run_for(2s);
    const LogIndex index = commit_commands(40);
    EXPECT_TRUE(wait_for_convergence());
    group->message_filter = [](const Message& message) {
      return (message.sender_id() < 3) == (message.receiver_id() < 3);
    };
    group->run_for(10ms);
    group->settings.options.seed_members = seed_members;
    for (std::uint32_t id = 0; id < 3; ++id) {
      restart_with_disk(group->members[id], old_disks[id]);
    }
    return index;
  }
};

TEST_F(HistoryTest, RestoredMembersAgreeOnTheHighestGeneration) {
  start_group({});
  commit_commands(5);
  const MachineState backup = get_leader().machine;
  stop_all_members();
  restart_with_disk(group->members[2], DiskImage());
  restore_member(group->members[0], backup, make_ids({0, 1, 2}));
  const std::uint32_t generation = restore_member(group->members[1], backup, make_ids({0, 1, 2}));
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(get_generation(get_leader().node->get_term()), generation);
}

TEST_F(HistoryTest, AMemberThatAgreedOnAGenerationDoesNotFollowAnotherRestore) {
  start_group({});
  const MachineState backup = get_leader().machine;
  stop_all_members();
  group->message_filter = [](const Message& message) {
    return (message.sender_id() != 2 && message.receiver_id() != 2) ||
           (!message.has_append_request() && !message.has_vote_request() &&
            message.term() == get_first_term(get_generation(message.term())));
  };
  for (SimulatedMember& member : group->members) {
    restore_member(member, backup, make_ids({0, 1, 2}));
  }
  ASSERT_TRUE(wait_for_leader());
  const LogIndex index = commit_commands(5);
  ASSERT_LT(group->members[2].machine.get_index(), index);

  restore_member(group->members[1], backup, make_ids({0, 1, 2}));
  group->run_for(1s);
  group->message_filter = nullptr;
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_GE(get_leader().machine.get_index(), index);
}

TEST_F(HistoryTest, MembersWithDifferentBackupsWaitAndSayWhy) {
  start_group({});
  const MachineState first_backup = get_leader().machine;
  commit_commands(5);
  const MachineState second_backup = get_leader().machine;
  stop_all_members();
  for (SimulatedMember& member : group->members) {
    restore_member(member, member.id.value == 2 ? second_backup : first_backup,
                   make_ids({0, 1, 2}));
  }
  EXPECT_FALSE(wait_for_leader());
  EXPECT_THAT(group->get_status(group->members[0]).waiting_reason,
              HasSubstr("member 2 holds another backup"));
}

TEST_F(HistoryTest, MembersWithDifferentBackupsOfOneGenerationWaitAndSayWhy) {
  start_group({});
  const MachineState first_backup = get_leader().machine;
  commit_commands(5);
  const MachineState second_backup = get_leader().machine;
  stop_all_members();
  const std::uint32_t generation = get_next_generation(0, group->get_wall_time());
  for (SimulatedMember& member : group->members) {
    const MachineState& backup = member.id.value == 2 ? second_backup : first_backup;
    DiskImage image(make_restored_state(make_ids({0, 1, 2}), backup.metadata, generation));
    image.machine.hash = backup.hash;
    restart_with_disk(member, image);
  }
  EXPECT_FALSE(wait_for_leader());
  EXPECT_THAT(group->get_status(group->members[0]).waiting_reason,
              HasSubstr("member 2 holds another backup"));
  restore_member(group->members[2], first_backup, make_ids({0, 1, 2}));
  EXPECT_TRUE(wait_for_convergence());
}

TEST_F(HistoryTest, AQuorumThatEndedWithoutARestartObeysALaterGenerationRecord) {
  start_group({});
  const auto set_records = [&](const ExternalRecords& records) {
    for (SimulatedMember& member : group->members) {
      member.node->set_external_records(records);
    }
  };
  set_records({.newest_generation = 5000});
  group->run_for(5s);
  EXPECT_EQ(count_leaders(), 1);
  group->message_filter = [](const Message&) { return false; };
  group->run_for(5s);
  group->message_filter = nullptr;
  EXPECT_FALSE(wait_for_leader());
  EXPECT_THAT(group->get_status(group->members[0]).waiting_reason, HasSubstr("generation=5000"));
  set_records({.newest_generation = 5000, .covered_generation = 5000});
  EXPECT_TRUE(wait_for_leader());
}

TEST_F(HistoryTest, AForcedRecoveryWithASlowClockYieldsToTheRunningQuorum) {
  start_group({});
  SimulatedMember& leader = get_leader();
  SimulatedMember& isolated = get_follower(1);
  const Term term = leader.node->get_term();
  isolated.wall_clock_offset = -600s;
  group->isolate_member(isolated.id);
  group->run_for(1s);
  force_recovery(isolated);
  ASSERT_TRUE(wait_for_leadership(isolated));
  group->cut_links.clear();
  group->run_for(2s);
  EXPECT_TRUE(group->has_converged());
  EXPECT_EQ(leader.node->get_term(), term);
}

TEST_F(HistoryTest, OldMembersThatRestartYieldToAGenerationOfAFastClock) {
  for (const bool is_clock_corrected : {false, true}) {
    SCOPED_TRACE(is_clock_corrected);
    start_group({});
    stop_all_members();
    SimulatedMember& survivor = group->members[2];
    survivor.wall_clock_offset = 600s;
    group->isolate_member(survivor.id);
    group->start_member(survivor);
    group->run_for(1s);
    force_recovery(survivor);
    ASSERT_TRUE(wait_for_leadership(survivor));
    if (is_clock_corrected) {
      survivor.wall_clock_offset = {};
      restart_with_disk(survivor, survivor.disk.get_synced_image());
    }
    group->run_for(5s);
    const Term term = survivor.node->get_term();
    group->start_stopped_members();
    for (std::uint32_t id = 0; id < 2; ++id) {
      group->members[id].node->declare_lost_members({survivor.id});
    }
    ASSERT_TRUE(group->run_until([&] { return count_leaders() == 2; }, 10s));
    group->cut_links.clear();
    group->run_for(2s);
    EXPECT_EQ(count_leaders(), 1);
    EXPECT_EQ(survivor.node->get_term(), term);
  }
}

TEST_F(HistoryTest, AnAbandonedRestoreForOtherVotersDoesNotBlockTheNext) {
  start_group({.spare_count = 2});
  const MachineState backup = get_leader().machine;
  stop_all_members();
  restore_member(group->members[0], backup, make_ids({0, 1, 2}));
  for (const std::uint32_t id : {2, 3, 4}) {
    restore_member(group->members[id], backup, make_ids({2, 3, 4}));
    group->members[id].node->set_possible_members(make_ids({0, 1, 2, 3, 4}));
  }
  ASSERT_TRUE(wait_for_leader());
  EXPECT_EQ(get_voters(group->get_status(get_leader()).configuration), make_ids({2, 3, 4}));
}

TEST_F(HistoryTest, ARestoredMinorityRejoinsTheGroup) {
  for (const bool has_leader : {true, false}) {
    SCOPED_TRACE(has_leader);
    start_group({});
    const MachineState backup = get_leader().machine;
    const LogIndex index = commit_commands(20);
    SimulatedMember& restored = get_follower(1);
    if (!has_leader) {
      stop_all_members();
    }
    restore_member(restored, backup, make_ids({0, 1, 2}));
    group->start_stopped_members();
    ASSERT_TRUE(wait_for_convergence());
    EXPECT_EQ(get_generation(restored.node->get_term()), 0U);
    EXPECT_GE(restored.machine.get_index(), index);
    EXPECT_EQ(group->obsolete_log_count, 1U);
  }
}

TEST_F(HistoryTest, ALeaderOfALaterGenerationYieldsToTheQuorumThatWasRunning) {
  for (const bool is_forced : {true, false}) {
    SCOPED_TRACE(is_forced);
    start_group({});
    SimulatedMember& leader = get_leader();
    SimulatedMember& isolated = get_follower(1);
    const Term term = leader.node->get_term();
    group->isolate_member(isolated.id);
    group->run_for(1s);
    if (is_forced) {
      force_recovery(isolated);
    } else {
      restore_member(isolated, leader.machine, {isolated.id});
    }
    ASSERT_TRUE(wait_for_leadership(isolated));
    group->cut_links.clear();
    group->run_for(1s);
    EXPECT_TRUE(group->has_converged());
    EXPECT_EQ(get_leader().node->get_term(), term);
    EXPECT_EQ(group->obsolete_log_count, 1U);
  }
}

TEST_F(HistoryTest, ALeaderThatWasPausedDuringAForcedRecoveryCommitsNothingAndYields) {
  start_group({.voter_count = 5});
  SimulatedMember& leader = get_leader();
  SimulatedMember& survivor = get_follower(1);
  const LogIndex commit_index = leader.machine.get_index();
  ASSERT_TRUE(group->propose_command(leader, 1));
  const BrainTime pause_end_time = group->now + 10s;
  group->pause_member(leader, 10s);
  group->run_for(50ms);  // The acknowledgements wait in the leader's socket.
  for (SimulatedMember& member : group->members) {
    if (&member != &leader && &member != &survivor) {
      group->stop_member(member);
    }
  }
  group->run_for(2s);
  force_recovery(survivor);
  ASSERT_TRUE(wait_for_leadership(survivor));
  const Term term = survivor.node->get_term();
  group->run_for(pause_end_time - group->now + 50ms);
  EXPECT_EQ(leader.machine.get_index(), commit_index);
  group->run_for(5s);
  EXPECT_TRUE(survivor.node->is_ready_leader());
  EXPECT_EQ(leader.node->get_term(), term);
}

TEST_F(HistoryTest, OldMembersThatRestartYieldToARestoredGroup) {
  start_group({.spare_count = 3});
  const MachineState backup = get_leader().machine;
  stop_all_members();
  std::uint32_t generation = 0;
  for (std::uint32_t id = 3; id < 6; ++id) {
    generation = restore_member(group->members[id], backup, make_ids({3, 4, 5}));
  }
  group->run_for(2s);
  group->message_filter = [](const Message& message) {
    return (message.sender_id() < 3) == (message.receiver_id() < 3);
  };
  group->start_stopped_members();
  ASSERT_TRUE(group->run_until([&] { return count_leaders() == 2; }, 2s));
  group->message_filter = nullptr;
  group->run_for(1s);
  EXPECT_EQ(count_leaders(), 1);
  EXPECT_EQ(get_generation(get_leader().node->get_term()), generation);
}

TEST_F(HistoryTest, SimultaneousForcedRecoveriesDifferAndLeaveOneLeader) {
  start_group({});
  for (const SimulatedMember& member : group->members) {
    group->isolate_member(member.id);
  }
  group->run_for(2s);
  for (SimulatedMember& member : group->members) {
    force_recovery(member);
  }
  std::set<std::uint32_t> generations;
  for (const SimulatedMember& member : group->members) {
    ASSERT_TRUE(wait_for_leadership(member));
    generations.insert(get_generation(member.node->get_term()));
    EXPECT_LE(*generations.rbegin(), to_unix_seconds(group->get_wall_time()));
  }
  EXPECT_EQ(generations.size(), 3U);
  group->cut_links.clear();
  group->run_for(1s);
  EXPECT_EQ(count_leaders(), 1);
}

TEST_F(HistoryTest, OneOfTwoConnectedMembersCompletesAForcedRecovery) {
  start_group({.voter_count = 5});
  stop_all_members();
  for (std::uint32_t id = 0; id < 2; ++id) {
    group->start_member(group->members[id]);
    force_recovery(group->members[id]);
  }
  group->run_for(100ms);
  for (std::uint32_t id = 0; id < 2; ++id) {  // Their new rounds then end together.
    group->pause_member(group->members[id], 10s);
  }
  EXPECT_FALSE(group->run_until([&] { return count_leaders() > 1; }, 15s));
  EXPECT_EQ(count_leaders(), 1);
}

TEST_F(HistoryTest, ARestartedSoleVoterDoesNotLeadBesideAReachableLeader) {
  start_group({});
  for (std::uint32_t id = 0; id < 2; ++id) {
    stop_all_members();
    group->start_member(group->members[id]);
    force_recovery(group->members[id]);
    ASSERT_TRUE(wait_for_leadership(group->members[id]));
  }
  group->settings.min_delay = group->settings.max_delay = 30ms;
  group->start_member(group->members[0]);
  EXPECT_FALSE(group->run_until([&] { return count_leaders() != 1; }, 2s));
  EXPECT_EQ(group->get_status(group->members[0]).rival_id, group->members[1].id);
}

// Neither clock offset nor the order of the starts may decide which log survives.
TEST_F(HistoryTest, AColdStartAfterAMistakenRecoveryKeepsTheCommittedEntries) {
  for (const Duration clock_offset : {-600s, 0s, 600s}) {
    SCOPED_TRACE(clock_offset.count());
    start_group({});
    SimulatedMember& forced = get_follower(1);
    forced.wall_clock_offset = clock_offset;
    group->isolate_member(forced.id);
    group->run_for(1s);
    const LogIndex index = commit_commands(5);
    force_recovery(forced);
    ASSERT_TRUE(wait_for_leadership(forced));
    stop_all_members();
    group->cut_links.clear();
    group->start_member(forced);
    for (SimulatedMember& member : group->members) {
      group->run_for(5s);
      if (!member.node) {
        group->start_member(member);
      }
    }
    group->run_for(5s);
    EXPECT_EQ(group->obsolete_log_count, 0U);
    for (const SimulatedMember& member : group->members) {
      if (&member != &forced) {
        EXPECT_THAT(group->get_status(member).waiting_reason, HasSubstr("ledger choose"));
        EXPECT_GE(group->get_status(member).last_position.index, index);
      }
    }
  }
}

TEST_F(HistoryTest, OldMembersThatAForcedGenerationContainsYieldWithoutAChoice) {
  start_group({});
  commit_commands(5);
  ASSERT_TRUE(wait_for_convergence());
  stop_all_members();
  group->start_member(group->members[0]);
  force_recovery(group->members[0]);
  ASSERT_TRUE(wait_for_leadership(group->members[0]));
  group->start_stopped_members();
  group->run_for(2s);
  EXPECT_EQ(group->obsolete_log_count, 2U);
}

TEST_F(HistoryTest, ReplacedVotersOnOldDisksWaitForTheConfiguredReplicas) {
  const LogIndex index = roll_back_replaced_voters(make_ids({2, 3, 4}));
  group->run_for(8s);
  EXPECT_EQ(count_leaders(), 1);
  EXPECT_THAT(group->get_status(group->members[0]).waiting_reason,
              HasSubstr("configured replicas [3, 4]"));
  group->message_filter = nullptr;
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_GE(group->members[2].machine.get_index(), index);
}

TEST_F(HistoryTest, AGroupOfReplacedVotersEndsWhenThePartitionHeals) {
  const LogIndex index = roll_back_replaced_voters(make_ids({0, 1, 2}));
  // With old disks and old seed_members, they cannot tell this from a power cut.
  expect_no_violation();
  group->stops_at_violation = false;
  ASSERT_TRUE(group->run_until([&] { return count_leaders() == 2; }, 2s));
  for (std::uint32_t id = 0; id < 9; ++id) {  // Raises their term above the real group's.
    group->run_for(500ms);
    group->propose_command(group->members[id % 3], 100);
    group->stop_member(group->members[id % 3]);
    group->start_member(group->members[id % 3]);
  }
  group->run_for(1s);
  const MachineState expected = group->members[3].machine;
  ASSERT_GE(expected.get_index(), index);
  ASSERT_GT(group->members[0].node->get_term(), group->members[3].node->get_term());
  group->message_filter = nullptr;
  group->run_for(1s);
  EXPECT_EQ(count_leaders(), 1);
  EXPECT_TRUE(group->members[3].disk.get_synced_image().contains_entry(
      decode_position(expected.metadata.position())));
  EXPECT_EQ(group->members[2].machine.hash, group->members[3].machine.hash);
  group.reset();
}

TEST_F(HistoryTest, DeclaringMembersLostNeedsAMajorityOfDisksWithData) {
  const struct {
    const char* name;
    std::vector<MemberId> lost_ids;
    bool has_empty_disk;
    bool expects_leader;
  } cases[] = {{"both missing members", make_ids({3, 4}), false, true},
               {"one missing member", make_ids({4}), false, false},
               {"two of five disks", make_ids({3, 4}), true, false}};
  for (const auto& [name, lost_ids, has_empty_disk, expects_leader] : cases) {
    SCOPED_TRACE(name);
    start_group({.voter_count = 5});
    const LogIndex index = commit_commands(30);
    stop_all_members();
    if (has_empty_disk) {
      group->replace_disk(group->members[0], DiskImage());
    }
    for (std::uint32_t id = 0; id < 3; ++id) {
      group->start_member(group->members[id]);
      group->members[id].node->declare_lost_members(lost_ids);
    }
    ASSERT_EQ(wait_for_leader(), expects_leader);
    if (expects_leader) {
      EXPECT_GT(get_leader().machine.get_index(), index);
      EXPECT_EQ(get_generation(get_leader().node->get_term()), 0U);
    }
  }
}

}  // namespace
}  // namespace fleetbrain::raft

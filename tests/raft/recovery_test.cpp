#include <gmock/gmock.h>

#include "raft/configuration.h"
#include "raft/group_fixture.h"

namespace fleetbrain::raft {
namespace {

using ::testing::HasSubstr;

class RecoveryTest : public GroupFixture {
 protected:
  static bool is_recovering(const SimulatedMember& member) {
    return member.node->get_role() == Role::kRecovering;
  }

  bool wait_for_recovery(const SimulatedMember& member) {
    return group->run_until([&] { return !is_recovering(member); }, 2s);
  }
};

TEST_F(RecoveryTest, WithholdsTheVoteOfAnOldDiskUntilTheOnlyOtherCopyReturns) {
  start_group({});
  SimulatedMember& leader = get_leader();
  SimulatedMember& rolled_back = get_follower(1);
  const DiskImage old_disk = rolled_back.disk.get_synced_image();
  group->isolate_member(get_follower(2).id);
  const LogIndex index = commit_commands(100);

  group->stop_member(leader);
  group->cut_links.clear();
  restart_with_disk(rolled_back, old_disk);
  EXPECT_FALSE(wait_for_leader());
  EXPECT_THAT(group->get_status(rolled_back).waiting_reason,
              HasSubstr("no answer from members [" + std::to_string(leader.id.value) + "]"));

  group->start_member(leader);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_GT(rolled_back.machine.get_index(), index);
}

TEST_F(RecoveryTest, RecoversFromAPowerCutWithAMinorityOfEmptyDisks) {
  start_group({.voter_count = 5, .retained_entry_count = 10});
  LogIndex index = 0;
  for (int round = 0; round < 30; ++round) {
    index = commit_commands(10);
  }
  stop_all_members();
  group->replace_disk(group->members[0], DiskImage());
  group->replace_disk(group->members[3], DiskImage());
  group->start_stopped_members();
  ASSERT_TRUE(wait_for_convergence(1s));
  EXPECT_GT(group->members[0].machine.get_index(), index);
}

TEST_F(RecoveryTest, RecoversWhileAnotherMemberOfFiveIsDown) {
  start_group({.voter_count = 5});
  group->stop_member(get_follower(1));
  commit_commands(10);
  SimulatedMember& member = get_follower(2);
  restart_with_disk(member, DiskImage());
  EXPECT_TRUE(wait_for_recovery(member));
}

TEST_F(RecoveryTest, WaitsIfAMajorityOfDisksIsEmpty) {
  start_group({});
  stop_all_members();
  group->replace_disk(group->members[0], DiskImage());
  group->replace_disk(group->members[1], DiskImage());
  group->start_stopped_members();
  EXPECT_FALSE(wait_for_leader());
  EXPECT_THAT(group->get_status(group->members[2]).waiting_reason,
              HasSubstr("voters [0, 1] of voter_count=3 have empty disks"));
}

TEST_F(RecoveryTest, NeverBootstrapsFromEmptyDisks) {
  group.emplace(GroupSettings{});
  for (SimulatedMember& member : group->members) {
    restart_with_disk(member, DiskImage());
  }
  force_recovery(group->members[0]);
  EXPECT_FALSE(wait_for_leader());
  EXPECT_THAT(group->get_status(group->members[0]).waiting_reason, HasSubstr("disk is empty"));
}

// A follower acknowledges an entry, and recovers without it where the leader cannot see.
TEST_F(RecoveryTest, DiscardsTheAcknowledgementOfAnEarlierIncarnation) {
  start_group({.voter_count = 5, .options = {.min_election_timeout = 1s}});
  SimulatedMember& leader = get_leader();
  SimulatedMember& unsynced = get_follower(1);
  const MemberId reference_brain_id = get_follower(2).id;
  const DiskImage old_disk = unsynced.disk.get_synced_image();
  const LogIndex commit_index = group->get_status(leader).commit_index;
  const auto connect_leader_only_to = [&](MemberId member_id) {
    group->cut_links.clear();
    group->isolate_member(leader.id);
    group->cut_links.erase({leader.id, member_id});
    group->cut_links.erase({member_id, leader.id});
  };

  connect_leader_only_to(unsynced.id);
  group->propose_command(leader);
  group->run_for(10ms);
  group->isolate_member(leader.id);
  restart_with_disk(unsynced, old_disk);
  ASSERT_TRUE(wait_for_recovery(unsynced));
  connect_leader_only_to(reference_brain_id);
  group->run_for(100ms);
  EXPECT_EQ(group->get_status(leader).commit_index, commit_index);
}

// Three members hold an entry and lose it in turn, so that at most two are damaged at any time.
TEST_F(RecoveryTest, DoesNotCombineRepliesFromDifferentTimes) {
  start_group({.voter_count = 5});
  SimulatedMember& first = get_leader();
  SimulatedMember& second = get_follower(1);
  SimulatedMember& slow = get_follower(2);
  const DiskImage old_second = second.disk.get_synced_image();
  const DiskImage old_first = first.disk.get_synced_image();
  const DiskImage old_slow = slow.disk.get_synced_image();
  const std::set holder_ids{first.id.value, second.id.value, slow.id.value};
  // `slow` gets no reply from a member that holds the entry, and no entry spreads.
  const LogIndex index = group->get_status(first).last_position.index + 1;
  group->message_filter = [&](const Message& message) {
    const bool has_entry =
        group->members[message.sender_id()].disk.get_submitted_image().get_last_index() >= index;
    if (message.receiver_id() == slow.id.value && slow.has_lost_state) {
      return !has_entry;
    }
    return !message.has_vote_request() &&
           (holder_ids.contains(message.receiver_id()) || !message.has_append_request());
  };
  ASSERT_EQ(commit_commands(1), index);

  restart_with_disk(slow, old_slow);
  restart_with_disk(second, old_second);
  ASSERT_TRUE(wait_for_recovery(second));
  restart_with_disk(first, old_first);
  group->run_for(1s);
  EXPECT_TRUE(is_recovering(slow));
  group->message_filter = nullptr;
  EXPECT_TRUE(wait_for_convergence());
}

TEST_F(RecoveryTest, ForcedRecoveryKeepsTheMostAdvancedLogAndRaisesTheGeneration) {
  start_group({});
  SimulatedMember& lost = get_leader();
  SimulatedMember& advanced = get_follower(1);
  SimulatedMember& forced = get_follower(2);
  group->isolate_member(forced.id);
  const LogIndex index = commit_commands(50);
  stop_all_members();
  group->cut_links.clear();
  group->start_member(advanced);
  group->start_member(forced);
  ASSERT_FALSE(wait_for_leader());

  force_recovery(forced);
  ASSERT_TRUE(group->run_until([&] { return group->obsolete_log_count == 1; }, 5s));
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(get_generation(forced.node->get_term()), to_unix_seconds(group->get_wall_time()));
  EXPECT_GT(advanced.machine.get_index(), index);
  EXPECT_THAT(get_voters(group->get_status(forced).configuration),
              ::testing::UnorderedElementsAre(advanced.id, forced.id));

  group->start_member(lost);
  EXPECT_TRUE(group->run_until([&] { return group->obsolete_log_count == 2; }, 1s));
}

TEST_F(RecoveryTest, ForcedRecoveryLetsASoleSurvivorLead) {
  start_group({});
  const LogIndex index = commit_commands(5);
  SimulatedMember& survivor = get_leader();
  EXPECT_FALSE(survivor.node->force_recovery(group->now));
  group->isolate_member(survivor.id);
  group->run_for(1s);
  force_recovery(survivor);
  ASSERT_TRUE(group->run_until([&] { return survivor.node->is_ready_leader(); }, 5s));
  EXPECT_GT(commit_commands(1), index);
}

TEST_F(RecoveryTest, ForcedRecoveryKeepsTheGenerationIfAQuorumReplies) {
  start_group({});
  stop_all_members();
  group->start_stopped_members();
  force_recovery(group->members[0]);
  ASSERT_TRUE(wait_for_convergence());
  group->run_for(3s);
  EXPECT_EQ(get_generation(get_leader().node->get_term()), 0U);
}

}  // namespace
}  // namespace fleetbrain::raft

#include <gmock/gmock.h>

#include "raft/configuration.h"
#include "raft/group_fixture.h"

namespace fleetbrain::raft {
namespace {

using ReplicationTest = GroupFixture;
using MembershipTest = GroupFixture;

TEST_F(ReplicationTest, SharesOneWriteAndOneMessageAmongABatch) {
  start_group({});
  const std::uint64_t write_count = group->write_count;
  const std::uint64_t message_count = group->message_count;
  commit_commands(1000);
  EXPECT_EQ(group->write_count - write_count, 3U);
  EXPECT_LE(group->message_count - message_count, 8U);
}

TEST_F(ReplicationTest, CommitsInOneRoundTripAndOneSync) {
  start_group({.min_delay = 10ms, .max_delay = 10ms, .min_sync_delay = 5ms, .max_sync_delay = 5ms});
  const BrainTime start_time = group->now;
  group->propose_command(get_leader());
  group->run_for(1ms);
  commit_commands(1);
  EXPECT_EQ(group->now - start_time, 26ms);
}

TEST_F(ReplicationTest, RefusesProposalsAtTheBacklogLimit) {
  start_group({.options = {.max_backlog_bytes = 10'000}});
  EXPECT_FALSE(group->propose_command(get_leader(), 1000));
  EXPECT_LT(group->get_status(get_leader()).last_position.index, 200U);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_TRUE(group->propose_command(get_leader()));
}

TEST_F(ReplicationTest, BatchesReadsWithoutWriting) {
  start_group({});
  const std::uint64_t write_count = group->write_count;
  const std::uint64_t message_count = group->message_count;
  for (int read_count = 0; read_count < 1000; ++read_count) {
    ASSERT_TRUE(group->request_read(get_leader()));
  }
  group->run_for(5ms);
  EXPECT_EQ(group->confirmed_read_count, 1000U);
  EXPECT_EQ(group->write_count, write_count);
  EXPECT_LE(group->message_count - message_count, 30U);
}

TEST_F(ReplicationTest, NeedsOneSnapshotWhileTheLeaderKeepsCompacting) {
  start_group({.retained_entry_count = 0});
  SimulatedMember& follower = get_follower(1);
  group->stop_member(follower);
  for (int round = 0; round < 1500; ++round) {
    if (round == 500) {
      group->start_member(follower);
    }
    commit_commands(5);
  }
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(group->installed_snapshot_count, 1U);
  EXPECT_LT(get_leader().disk.get_synced_image().entries.size(), 500U);
}

TEST_F(ReplicationTest, IgnoresMessagesOfAnotherGroupAndMalformedOnes) {
  start_group({});
  Message valid;
  group->message_filter = [&](const Message& message) {
    if (message.has_append_request()) {
      valid = message;
    }
    return true;
  };
  group->run_for(100ms);
  group->message_filter = nullptr;
  Node& follower = *group->members[valid.receiver_id()].node;
  valid.set_term(valid.term() + 1);
  std::vector<Message> invalid(4, valid);
  invalid[0].set_group_id(99);
  invalid[1].set_receiver_id(99);
  invalid[2].clear_incarnations();
  invalid[3].mutable_append_request()->mutable_segment()->add_entries()->set_index(99);
  for (const Message& message : invalid) {
    follower.handle_message(group->now, message);
    EXPECT_LT(follower.get_term(), valid.term());
  }
  follower.handle_message(group->now, valid);
  EXPECT_EQ(follower.get_term(), valid.term());
}

TEST_F(MembershipTest, ReplacesADeadMemberWhileCommitting) {
  start_group({.spare_count = 1, .retained_entry_count = 10});
  group->replace_disk(group->members[3], DiskImage());
  const std::vector target{get_leader().id, get_follower(1).id, MemberId{3}};
  group->stop_member(get_follower(2));
  ASSERT_TRUE(get_leader().node->change_membership(group->now, target));
  group->run_for(1s);
  commit_commands(100);
  EXPECT_FALSE(is_voter(group->get_status(get_leader()).configuration, MemberId{3}));

  group->start_member(group->members[3]);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_THAT(get_voters(group->get_status(get_leader()).configuration),
              ::testing::UnorderedElementsAreArray(target));
}

TEST_F(MembershipTest, ReplacesEveryMemberIncludingTheLeader) {
  start_group({.spare_count = 3});
  const LogIndex index = commit_commands(10);
  ASSERT_TRUE(
      get_leader().node->change_membership(group->now, {MemberId{3}, MemberId{4}, MemberId{5}}));
  ASSERT_TRUE(wait_for_convergence());
  group->run_for(1s);
  EXPECT_GT(get_leader().machine.get_index(), index);
  for (const SimulatedMember& member : group->members) {
    EXPECT_EQ(member.node->is_removed(), member.id.value < 3) << member.id.value;
  }
}

TEST_F(MembershipTest, RefusesAnEmptyOrRepeatingTarget) {
  start_group({});
  EXPECT_FALSE(get_leader().node->change_membership(group->now, {}));
  const Result<> result = get_leader().node->change_membership(group->now, {{1}, {1}});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message, "target_voters=[1, 1] must name 1 to 9 distinct members");
}

TEST_F(ReplicationTest, RepairsALostAppendWithoutARejection) {
  start_group({});
  group->message_filter = [](const Message&) { return false; };
  ASSERT_TRUE(group->propose_command(get_leader()));
  group->run_for(1ms);
  int rejection_count = 0;
  group->message_filter = [&](const Message& message) {
    rejection_count += message.append_reply().has_rejection_hint() ? 1 : 0;
    return true;
  };
  EXPECT_TRUE(wait_for_convergence(100ms));
  EXPECT_EQ(rejection_count, 0);
  group->message_filter = nullptr;
}

}  // namespace
}  // namespace fleetbrain::raft

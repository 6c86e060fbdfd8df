#include <gmock/gmock.h>

#include "raft/configuration.h"
#include "raft/scripted_node.h"

namespace fleetbrain::raft {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

class SafetyRuleTest : public ScriptedNodeTest {
 protected:
  void start_ready_leader() {
    recover_node();
    elect_node();
    acknowledge_log({1, 2, 3, 4});
    CHECK(node->is_ready_leader());
  }

  void request_three_voters() {
    CHECK(node->change_membership(now, {MemberId{0}, MemberId{1}, MemberId{2}}));
    process_output();
  }

  // Member 1 sends the entry as the leader of a new term.
  void append_configuration(const Configuration& configuration, bool is_committed) {
    const LogPosition previous = get_status().last_position;
    Message message = make_append(1, node->get_term() + 1, previous, /*entry_count=*/1);
    proto::RaftAppendRequest& request = *message.mutable_append_request();
    *request.mutable_segment()->mutable_entries(0)->mutable_configuration() = configuration;
    request.set_commit_index(is_committed ? previous.index + 1 : 0);
    deliver_message(message);
  }

  bool install_snapshot(LogPosition position) {
    SnapshotMetadata metadata;
    encode_position(position, *metadata.mutable_position());
    *metadata.mutable_configuration() = get_status().configuration;
    const bool is_installed = node->install_snapshot(now, metadata);
    process_output();
    return is_installed;
  }
};

TEST_F(SafetyRuleTest, DiscardsTheVoteOfAnEarlierIncarnation) {
  recover_node();
  start_election();
  deliver_message(make_vote(1));
  restart_peer(1);
  deliver_message(make_vote(2));
  EXPECT_EQ(node->get_role(), Role::kCandidate);
  deliver_message(make_vote(3));
  EXPECT_EQ(node->get_role(), Role::kLeader);
}

TEST_F(SafetyRuleTest, WithholdsItsVoteInTheTermOfItsRecovery) {
  recover_node(/*term=*/7);
  EXPECT_FALSE(request_vote(1, /*term=*/7));
  EXPECT_TRUE(request_vote(1, /*term=*/8));
}

TEST_F(SafetyRuleTest, ACandidateHasVotedForItself) {
  recover_node();
  start_election();
  EXPECT_FALSE(request_vote(1, node->get_term()));
}

TEST_F(SafetyRuleTest, LeadsOnlyAfterItsOwnVoteIsSynced) {
  recover_node();
  is_disk_stalled = true;
  start_election();
  deliver_message(make_vote(1));
  deliver_message(make_vote(2));
  EXPECT_EQ(node->get_role(), Role::kCandidate);
  is_disk_stalled = false;
  process_output();
  EXPECT_EQ(node->get_role(), Role::kLeader);
}

TEST_F(SafetyRuleTest, RaisesItsTermOnlyWithAMajorityOfPreVotes) {
  recover_node();
  advance_time(1s);
  deliver_message(make_vote(1, /*is_pre_vote=*/true));
  EXPECT_EQ(node->get_term(), 1U);
  deliver_message(make_vote(2, /*is_pre_vote=*/true));
  EXPECT_EQ(node->get_term(), 2U);
}

TEST_F(SafetyRuleTest, CampaignsUntilItsRemovalIsCommitted) {
  recover_node();
  const std::vector others{MemberId{1}, MemberId{2}, MemberId{3}, MemberId{4}};
  append_configuration(make_configuration(others, others), /*is_committed=*/false);
  start_election();
  EXPECT_EQ(node->get_role(), Role::kCandidate);
  append_configuration(make_configuration(others, others), /*is_committed=*/true);
  start_election();
  advance_time(1s);
  EXPECT_EQ(node->get_role(), Role::kFollower);
  append_configuration(make_configuration({MemberId{0}, MemberId{1}}, others),
                       /*is_committed=*/false);
  start_election();
  EXPECT_EQ(node->get_role(), Role::kCandidate);
}

TEST_F(SafetyRuleTest, ChangesNoVoterBeforeACommitInItsTerm) {
  recover_node();
  append_configuration(make_configuration(get_voters(get_status().configuration),
                                          {MemberId{0}, MemberId{1}, MemberId{2}}),
                       /*is_committed=*/true);
  elect_node();
  for (const std::uint32_t sender_id : {1, 2, 3, 4}) {
    Message reply = make_acknowledgement(sender_id);
    reply.mutable_append_reply()->set_match_index(2);
    deliver_message(reply);
  }
  advance_time(70ms);
  EXPECT_EQ(get_status().configuration.voters_size(), 5);
  acknowledge_log({1, 2});
  advance_time(30ms);
  EXPECT_EQ(get_status().configuration.voters_size(), 4);
}

TEST_F(SafetyRuleTest, ChangesOneVoterPerCommit) {
  start_ready_leader();
  request_three_voters();
  for (const int expected_voter_count : {4, 3}) {
    acknowledge_log({1, 2});
    advance_time(70ms);
    EXPECT_EQ(get_status().configuration.voters_size(), expected_voter_count);
  }
}

TEST_F(SafetyRuleTest, KeepsAcknowledgedEntriesAfterAMatchingSnapshot) {
  recover_node();
  deliver_message(make_append(1, /*term=*/2, get_status().last_position, /*entry_count=*/4));
  EXPECT_FALSE(install_snapshot({.term = 2, .index = 3}));
  EXPECT_EQ(disk.get_synced_image().get_last_index(), 5U);
  EXPECT_EQ(get_status().commit_index, 3U);
}

TEST_F(SafetyRuleTest, ARecoveringFollowerConfirmsNoRead) {
  start_ready_leader();
  restart_peer(1);
  const ReadId read_id = *node->request_read();
  process_output();
  Message reply = make_acknowledgement(1);
  reply.set_is_recovering(true);
  deliver_message(reply);
  acknowledge_log({2});
  EXPECT_THAT(read_results, IsEmpty());
  acknowledge_log({1});
  EXPECT_THAT(read_results, ElementsAre(FieldsAre(read_id, true)));
}

}  // namespace
}  // namespace fleetbrain::raft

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
  void request_three_voters() {
    CHECK(node->change_membership(now, {MemberId{0}, MemberId{1}, MemberId{2}}));
    process_output();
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

TEST_F(SafetyRuleTest, DiscardsAllRecoveryRepliesWhenAnyMemberRestarts) {
  introduce_peers(/*term=*/1);
  deliver_message(make_recovery_reply(1));
  deliver_message(make_recovery_reply(2));
  restart_peer(4);
  deliver_message(make_recovery_reply(3));
  EXPECT_EQ(node->get_role(), Role::kRecovering);
  EXPECT_EQ(find_incarnation(disk.get_synced_image().hard_state.incarnations(), MemberId{4}), 2U);
}

TEST_F(SafetyRuleTest, CopiesEntriesOnlyFromItsSourceAndOnlyWhileThatIsAhead) {
  recover_up_to({.term = 3, .index = 5});
  const auto offer_entry = [this](std::uint32_t sender_id, LogPosition last_position) {
    deliver_message(make_fetch_reply(sender_id, last_position));
    return get_status().last_position.index == 2;
  };
  EXPECT_FALSE(offer_entry(2, {.term = 3, .index = 4}));
  EXPECT_FALSE(offer_entry(1, {.term = 1, .index = 1}));
  EXPECT_TRUE(offer_entry(1, {.term = 3, .index = 5}));
}

TEST_F(SafetyRuleTest, SendsARemovalNoticeOnlyForACommittedRemoval) {
  start_ready_leader();
  request_three_voters();
  acknowledge_log({1, 2});
  advance_time(70ms);
  deliver_message(make_message(3));
  EXPECT_TRUE(list_sent(Message::kRemovalNotice).empty());
  acknowledge_log({1, 2});
  deliver_message(make_message(3));
  EXPECT_EQ(list_sent(Message::kRemovalNotice).size(), 1U);
}

TEST_F(SafetyRuleTest, PromotesOneMemberPerCommit) {
  start_ready_leader();
  ASSERT_TRUE(node->change_membership(now, {MemberId{0}, MemberId{5}, MemberId{6}}));
  process_output();
  acknowledge_log({1, 2});
  advance_time(30ms);
  EXPECT_EQ(get_status().configuration.voters_size(), 5);
  acknowledge_log({5, 6});
  advance_time(70ms);
  EXPECT_EQ(get_status().configuration.voters_size(), 6);
}

TEST_F(SafetyRuleTest, ACandidateHasVotedForItself) {
  recover_node();
  introduce_peers(/*term=*/2);  // Clears the vote that the recovery has stored.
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
  EXPECT_EQ(node->get_role(), Role::kFollower);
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

TEST_F(SafetyRuleTest, ASnapshotDiscardsTheCachedAndTheCheckedEntries) {
  recover_node();
  Message append = make_append(1, /*term=*/2, {1, 1}, /*entry_count=*/4);
  append.set_term(4);
  deliver_message(append);
  sent_messages.clear();
  ASSERT_TRUE(install_snapshot({.term = 3, .index = 3}));
  EXPECT_TRUE(list_sent(Message::kAppendReply).empty());
  deliver_message(make_append(1, /*term=*/4, {3, 3}, /*entry_count=*/1));
  EXPECT_EQ(sent_messages.back().append_reply().match_index(), 4U);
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

TEST_F(SafetyRuleTest, CountsNothingThatAFollowerAcknowledgedWhileRecovering) {
  start_ready_leader();
  restart_peer(1);
  const LogIndex index = node->propose_command("command")->index;
  process_output();
  EXPECT_EQ(disk.get_synced_image().entries.back().command(), "command");
  acknowledge_log({2});
  Message recovering_reply = make_acknowledgement(1);
  recovering_reply.set_is_recovering(true);
  Message recovered_reply = make_acknowledgement(1);
  recovered_reply.mutable_append_reply()->set_match_index(index - 1);
  Message impossible_reply = make_acknowledgement(1);
  impossible_reply.mutable_append_reply()->set_match_index(index + 1);
  for (const Message& reply :
       {recovering_reply, recovered_reply, recovering_reply, impossible_reply}) {
    deliver_message(reply);
    EXPECT_EQ(get_status().commit_index, index - 1);
  }
}

TEST_F(SafetyRuleTest, ReportsAFailedReadOnce) {
  start_ready_leader();
  const ReadId read_id = *node->request_read();
  process_output();
  introduce_peers(node->get_term() + 1);
  elect_node();
  advance_time(100ms);
  acknowledge_log({1, 2});
  EXPECT_THAT(read_results, ElementsAre(FieldsAre(read_id, false)));
}

TEST_F(SafetyRuleTest, IgnoresRepliesToAnEarlierIncarnationOrTerm) {
  const auto deliver_outdated = [this](Message message) {
    message.set_term(message.term() - 1);
    deliver_message(message);
    message.set_term(message.term() + 1);
    message.mutable_incarnations(0)->set_number(1);
    deliver_message(message);
  };
  recover_node();
  start_election();
  deliver_message(make_vote(1));
  deliver_outdated(make_vote(2));
  ASSERT_EQ(node->get_role(), Role::kCandidate);
  deliver_message(make_vote(2));
  acknowledge_log({1});
  deliver_outdated(make_acknowledgement(2));
  const Message superseded_reply = make_acknowledgement(3);
  restart_peer(3);
  deliver_message(superseded_reply);
  EXPECT_FALSE(node->is_ready_leader());
}

TEST_F(SafetyRuleTest, RefusesASnapshotAsCandidateOrLeaderOrBelowItsCommitIndex) {
  recover_node(/*term=*/3);
  EXPECT_TRUE(install_snapshot({.term = 4, .index = 9}));
  EXPECT_EQ(node->get_term(), 4U);
  EXPECT_FALSE(install_snapshot({.term = 2, .index = 5}));
  EXPECT_FALSE(install_snapshot({.term = get_first_term(1), .index = 20}));
  start_election();
  EXPECT_FALSE(install_snapshot({.term = 4, .index = 20}));
  elect_node();
  EXPECT_FALSE(install_snapshot({.term = 4, .index = 20}));
}

TEST_F(SafetyRuleTest, IgnoresMalformedMessages) {
  recover_node();
  std::vector messages(7,
                       make_append(1, /*term=*/2, get_status().last_position, /*entry_count=*/1));
  const auto get_entry = [](Message& message) {
    return message.mutable_append_request()->mutable_segment()->mutable_entries(0);
  };
  get_entry(messages[0])->set_index(3);
  get_entry(messages[1])->set_term(0);
  get_entry(messages[2])->mutable_configuration();
  messages[3].set_sender_id(0);
  messages[4].set_sender_id(7);
  messages[5].set_term(UINT64_MAX);
  messages[6].mutable_incarnations(1)->set_number(UINT64_MAX);
  for (const Message& message : messages) {
    sent_messages.clear();
    deliver_message(message);
    EXPECT_EQ(node->get_term(), 1U) << "index=" << &message - messages.data();
    EXPECT_TRUE(sent_messages.empty());
  }
}

TEST_F(SafetyRuleTest, ContactsTheLeaderThatAFollowerOfALaterGenerationNames) {
  advance_time(3 * Options{}.max_election_timeout);
  Message message = make_message(1);
  message.set_term(get_first_term(kMaxCountedGeneration + 1) + 1);
  message.set_has_leader(true);
  message.mutable_configuration()->add_voters(1);
  message.mutable_configuration()->add_voters(9);
  *message.mutable_configuration()->mutable_target_voters() = message.configuration().voters();
  message.mutable_history_reply()->set_leader_id(9);
  sent_messages.clear();
  deliver_message(message);
  ASSERT_EQ(sent_messages.size(), 1);
  EXPECT_EQ(sent_messages[0].receiver_id(), 9);
  EXPECT_FALSE(node->is_obsolete());
}

TEST_F(SafetyRuleTest, BoundsItsPendingReadsAndForgetsThemWhenTheyFail) {
  restart_node({.max_pending_read_count = 1});
  start_ready_leader();
  ASSERT_TRUE(node->request_read());
  EXPECT_FALSE(node->request_read());
  introduce_peers(node->get_term() + 1);
  elect_node();
  EXPECT_TRUE(node->request_read());
}

}  // namespace
}  // namespace fleetbrain::raft

#include <gmock/gmock.h>

#include "raft/configuration.h"
#include "raft/scripted_node.h"

namespace fleetbrain::raft {
namespace {

using testing::HasSubstr;

using RecoveryRuleTest = ScriptedNodeTest;

TEST_F(RecoveryRuleTest, AHigherOwnIncarnationEndsTheLeadershipAndStartsARecovery) {
  recover_node();
  elect_node();
  Message request = make_message(1);
  request.mutable_recovery_request();
  deliver_message(request);
  EXPECT_TRUE(list_sent(Message::kRecoveryReply).back().recovery_reply().is_leader());
  request.mutable_incarnations(0)->set_number(request.incarnations(0).number() + 1);
  deliver_message(request);
  const Message reply = list_sent(Message::kRecoveryReply).back();
  EXPECT_TRUE(reply.is_recovering());
  EXPECT_FALSE(reply.has_leader());
  EXPECT_FALSE(node->propose_command("command"));
  EXPECT_FALSE(node->request_read());
  EXPECT_FALSE(node->transfer_leadership(now));
  EXPECT_FALSE(node->change_membership(now, make_ids({0})));
}

TEST_F(RecoveryRuleTest, TellsASupersededIncarnationOfItsSuccessor) {
  Message request = make_message(1);
  request.mutable_recovery_request();
  restart_peer(1);
  sent_messages.clear();
  deliver_message(request);
  ASSERT_EQ(sent_messages.size(), 1U);
  EXPECT_FALSE(sent_messages[0].has_recovery_reply());
  EXPECT_EQ(find_incarnation(sent_messages[0].incarnations(), MemberId{1}), 2U);
}

TEST_F(RecoveryRuleTest, NeitherVotesNorCampaigns) {
  EXPECT_FALSE(request_vote(1, /*term=*/2));
  start_election();
  EXPECT_EQ(node->get_term(), 2U);
}

TEST_F(RecoveryRuleTest, ASoleVoterNeedsTheMembersThatItWasAdding) {
  StoredState state = make_bootstrap_state(make_ids({0}));
  *state.applied.mutable_configuration() = make_configuration(make_ids({0}), make_ids({0, 1}));
  start_node({}, state);
  advance_time(2s);
  EXPECT_THAT(get_status().waiting_reason, HasSubstr("no answer from members [1]"));
  EXPECT_TRUE(sent_messages.back().recovery_request().is_receiver_member());
}

TEST_F(RecoveryRuleTest, DoesNotNeedSeedsThatAreDeclaredLost) {
  start_node({.seed_members = make_ids({0, 1, 2})}, make_bootstrap_state(make_ids({0})));
  node->declare_lost_members(make_ids({1, 2}));
  advance_time(1s);
  EXPECT_EQ(node->get_role(), Role::kLeader);
}

TEST_F(RecoveryRuleTest, ABrainThatHasKnownALaterLeaderBlocksOldDisks) {
  for (const Term leader_term : {Term{3}, Term{4}, get_first_term(5000)}) {
    StoredState state = make_bootstrap_state(make_ids({0}));
    state.hard_state.set_term(3);
    start_node({.seed_members = make_ids({0, 1})}, state);
    node->declare_lost_members(make_ids({1}));
    Message survey;
    survey.set_receiver_id(7);
    deliver_message(make_absence_reply(survey, leader_term));
    advance_time(2s);
    EXPECT_EQ(node->get_role(), leader_term == 4 ? Role::kRecovering : Role::kLeader);
    EXPECT_EQ(get_status().waiting_reason.starts_with("brain 7 has known"), leader_term == 4);
  }
}

TEST_F(RecoveryRuleTest, IgnoresALongerLogOfReplacedVoters) {
  start_node({.seed_members = make_ids({1, 2, 3, 4})}, StoredState{});
  introduce_peers(/*term=*/3);
  const Configuration replaced = make_configuration(make_ids({1}), make_ids({1, 2}));
  const Configuration current = make_next_configuration(replaced, make_ids({2}), make_ids({2}));
  for (const std::uint32_t sender_id : {1, 2}) {
    Message message = make_recovery_reply(sender_id, {.term = 3, .index = 10 - sender_id},
                                          sender_id == 1 ? replaced : current);
    message.set_is_recovering(sender_id == 1);
    deliver_message(message);
  }
  EXPECT_THAT(get_status().waiting_reason, HasSubstr("index=8 of member_id=2"));
}

TEST_F(RecoveryRuleTest, AnEmptyDiskIsInitializedOnlyByItsRecovery) {
  const Configuration configuration = get_status().configuration;
  start_node({}, StoredState{});
  introduce_peers(/*term=*/3);
  for (const std::uint32_t sender_id : {1, 2, 3}) {
    deliver_message(make_recovery_reply(sender_id, {3, 9}, configuration));
  }
  Message reply = make_fetch_reply(1, {3, 9});
  reply.mutable_fetch_reply()->mutable_segment()->clear_entries();
  reply.mutable_fetch_reply()->mutable_segment()->set_needs_snapshot(true);
  encode_position({3, 9}, *reply.mutable_fetch_reply()->mutable_segment()->mutable_previous());
  deliver_message(reply);
  EXPECT_EQ(snapshot_source, MemberId{1});
  EXPECT_FALSE(install_snapshot({3, 9}, Configuration()));
  EXPECT_FALSE(disk.get_synced_image().hard_state.is_initialized());
  EXPECT_TRUE(install_snapshot({3, 9}, configuration));
  EXPECT_TRUE(disk.get_synced_image().hard_state.is_initialized());
}

TEST_F(RecoveryRuleTest, DoesNotAcknowledgeALeadersEntryThatACopiedOneHasReplaced) {
  recover_up_to({.term = 3, .index = 5});
  const Message fetch_reply = make_fetch_reply(1, {.term = 3, .index = 5});
  Message append = make_append(2, /*term=*/2, {1, 1}, /*entry_count=*/1);
  append.set_term(4);
  deliver_message(append);
  deliver_message(fetch_reply);
  ASSERT_EQ(disk.get_synced_image().entries.size(), 1U);
  ASSERT_EQ(disk.get_synced_image().entries.back().term(), 3U);
  deliver_message(make_append(2, /*term=*/4, {1, 1}, /*entry_count=*/0));
  EXPECT_EQ(list_sent(Message::kAppendReply).back().append_reply().match_index(), 1U);
}

TEST_F(RecoveryRuleTest, AsksForEarlierEntriesAfterASegmentThatDoesNotJoin) {
  deliver_message(make_append(2, /*term=*/2, {1, 1}, /*entry_count=*/3));
  recover_up_to({.term = 3, .index = 5});
  Message reply = make_fetch_reply(1, {.term = 3, .index = 5});
  reply.mutable_fetch_reply()->mutable_segment()->mutable_previous()->set_term(1);
  deliver_message(reply);
  EXPECT_EQ(list_sent(Message::kFetchRequest).back().fetch_request().hint().index(), 1U);
}

}  // namespace
}  // namespace fleetbrain::raft

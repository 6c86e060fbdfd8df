#include <gmock/gmock.h>

#include "raft/configuration.h"
#include "raft/scripted_node.h"

namespace fleetbrain::raft {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using MembershipRuleTest = ScriptedNodeTest;

TEST_F(MembershipRuleTest, AChangeEndsOnlyWhenEveryTargetVoterHasIt) {
  start_ready_leader();
  ASSERT_TRUE(node->change_membership(now, make_ids({0, 1, 2, 3})));
  const auto run_heartbeats = [this] {
    for (int round = 0; round < 4; ++round) {
      advance_time(30ms);
      acknowledge_log({1, 2});
    }
  };
  run_heartbeats();
  ASSERT_EQ(node->get_committed_membership().voter_change_count, 1U);
  introduce_peers(node->get_term() + 1);
  elect_node();
  Message recovering_reply = make_acknowledgement(3);
  recovering_reply.set_is_recovering(true);
  deliver_message(recovering_reply);
  run_heartbeats();
  EXPECT_TRUE(get_status().is_changing_membership);
  EXPECT_THAT(get_status().waiting_reason, HasSubstr("waits for members [3]"));
  acknowledge_log({3});
  run_heartbeats();
  restart_peer(3);
  EXPECT_FALSE(get_status().is_changing_membership);
}

TEST_F(MembershipRuleTest, PromotesOneMemberOnceItHoldsTheCommittedLog) {
  start_ready_leader();
  ASSERT_TRUE(node->change_membership(now, make_ids({0, 5, 6})));
  process_output();
  acknowledge_log({1, 2});
  advance_time(30ms);
  const LogIndex last_index = get_status().last_position.index;
  Message reply = make_acknowledgement(5);
  reply.mutable_append_reply()->set_match_index(last_index - 1);
  deliver_message(reply);
  advance_time(30ms);
  EXPECT_EQ(get_status().last_position.index, last_index);
  EXPECT_FALSE(node->transfer_leadership(now, MemberId{5}));
  EXPECT_FALSE(node->transfer_leadership(now, MemberId{0}));
  acknowledge_log({5, 6});
  advance_time(30ms);
  EXPECT_EQ(get_status().last_position.index, last_index + 1);
}

TEST_F(MembershipRuleTest, ALeaderWithoutAVoteHandsOverBeforeAnyVoterIsRemoved) {
  recover_node();
  append_configuration(make_configuration(make_ids({1, 2, 3, 4}), make_ids({0, 1, 2, 3})),
                       /*is_committed=*/false);
  start_election();
  for (const std::uint32_t sender_id : {1, 2, 3}) {
    deliver_message(make_vote(sender_id));
  }
  acknowledge_log({1, 2, 3, 4});
  advance_time(70ms);
  EXPECT_THAT(get_status().configuration.voters(), ElementsAre(1, 2, 3, 4));
  EXPECT_FALSE(list_sent(Message::kTimeoutNow).empty());
}

TEST_F(MembershipRuleTest, AConfigurationNeedsVotersAndHasSizeLimits) {
  const std::vector<MemberId> ten_ids = make_ids({0, 1, 2, 3, 4, 5, 6, 7, 8, 9});
  const std::vector<MemberId> nine_ids = make_ids({10, 11, 12, 13, 14, 15, 16, 17, 18});
  EXPECT_TRUE(is_valid_configuration(make_configuration(nine_ids, nine_ids)));
  EXPECT_FALSE(is_valid_configuration(make_configuration({}, nine_ids)));
  EXPECT_FALSE(is_valid_configuration(make_configuration(ten_ids, ten_ids)));
  EXPECT_FALSE(is_valid_configuration(make_configuration(ten_ids, nine_ids)));
}

TEST_F(MembershipRuleTest, AConfigurationListsTheVotersThatHaveLeft) {
  Configuration configuration = make_configuration(make_ids({0, 1, 2}), make_ids({0, 7}));
  for (const auto& voters : {make_ids({0, 1}), make_ids({0}), make_ids({0, 3})}) {
    configuration = make_next_configuration(configuration, voters, voters);
  }
  EXPECT_THAT(configuration.former_voters(), ElementsAre(1, 2));
  configuration = make_next_configuration(configuration, make_ids({0, 1, 3}), make_ids({0, 1, 3}));
  EXPECT_THAT(configuration.former_voters(), ElementsAre(2));
}

TEST_F(MembershipRuleTest, ARecoveryDoesNotNeedSeedsThatAreFormerVoters) {
  StoredState state = make_bootstrap_state(make_ids({0, 1, 2}));
  *state.applied.mutable_configuration() =
      make_next_configuration(state.applied.configuration(), make_ids({0}), make_ids({0}));
  start_node({.seed_members = make_ids({0, 1, 2})}, state);
  advance_time(400ms);
  EXPECT_EQ(node->get_role(), Role::kRecovering);
  advance_time(600ms);
  EXPECT_EQ(node->get_role(), Role::kLeader);
}

TEST_F(MembershipRuleTest, ARecordOfALaterMembershipInItsGenerationBlocksAnOldDisk) {
  records.memberships = {{0, 2}, {0, 1}};
  start_node({}, make_bootstrap_state({MemberId{0}}));
  node->declare_lost_members(make_ids({1, 2}));
  advance_time(2s);
  EXPECT_THAT(get_status().waiting_reason, HasSubstr("this brain has recorded 2"));
  records.memberships = {{1, 2}};
  restart_node({});
  advance_time(2s);
  EXPECT_EQ(node->get_role(), Role::kLeader);
}

TEST_F(MembershipRuleTest, ARemovedMemberReportsTheMembershipThatExcludesIt) {
  recover_node();
  Message notice = make_message(1);
  *notice.mutable_configuration() = make_next_configuration(
      get_status().configuration, make_ids({1, 2, 3, 4}), make_ids({1, 2, 3, 4}));
  notice.mutable_removal_notice()->set_commit_index(0);
  deliver_message(notice);
  EXPECT_FALSE(node->is_removed());
  notice.mutable_removal_notice()->set_commit_index(1);
  deliver_message(notice);
  EXPECT_TRUE(node->is_removed());
  EXPECT_EQ(node->get_committed_membership(), (MembershipRecord{0, 1}));
  deliver_message(make_append(1, node->get_term(), get_status().last_position, /*entry_count=*/0));
  EXPECT_FALSE(node->is_removed());
}

TEST_F(MembershipRuleTest, ALeaderSendsNoRemovalNoticeBeforeACommitInItsTerm) {
  recover_node();
  elect_node();
  deliver_message(make_message(7));
  EXPECT_TRUE(list_sent(Message::kRemovalNotice).empty());
  acknowledge_log({1, 2});
  deliver_message(make_message(7));
  EXPECT_EQ(list_sent(Message::kRemovalNotice).size(), 1U);
}

TEST_F(MembershipRuleTest, OnlyANoticeRemovesAnEmptyMember) {
  start_node({}, StoredState{});
  introduce_peers(/*term=*/1);
  EXPECT_FALSE(node->is_removed());
}

TEST_F(MembershipRuleTest, AnElectionOverridesARemovalNotice) {
  recover_node();
  Message notice = make_message(1);
  notice.mutable_removal_notice()->set_commit_index(1);
  deliver_message(notice);
  ASSERT_TRUE(node->is_removed());
  elect_node();
  EXPECT_FALSE(node->is_removed());
}

TEST_F(MembershipRuleTest, DoesNotPromoteAMemberThatHasStoppedAnswering) {
  start_ready_leader();
  ASSERT_TRUE(node->change_membership(now, make_ids({0, 1, 2, 3, 4, 5})));
  process_output();
  acknowledge_log({5});
  for (const bool is_change_committed : {false, true}) {
    for (int round = 0; round < 20; ++round) {
      for (const std::uint32_t sender_id : {1, 2}) {
        Message reply = make_acknowledgement(sender_id);
        reply.mutable_append_reply()->set_match_index(is_change_committed ? 3 : 2);
        deliver_message(reply);
      }
      advance_time(30ms);
    }
  }
  ASSERT_TRUE(node->is_ready_leader());
  EXPECT_EQ(get_status().configuration.voters_size(), 5);
}

TEST_F(MembershipRuleTest, ALeaderCanBecomeTheSoleVoterButNeverRemovesItself) {
  for (const std::uint32_t target_id : {0, 1}) {
    start_node({}, make_bootstrap_state(make_ids({0, 1, 2, 3, 4})));
    start_ready_leader();
    ASSERT_TRUE(node->change_membership(now, {MemberId{target_id}}));
    for (int round = 0; round < 12; ++round) {
      advance_time(30ms);
      acknowledge_log({1, 2, 3, 4});
    }
    EXPECT_EQ(get_voters(get_status().configuration),
              target_id == 0 ? make_ids({0}) : make_ids({0, 1}));
  }
}

}  // namespace
}  // namespace fleetbrain::raft

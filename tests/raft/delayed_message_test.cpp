// A message from before a restart must not change what a recovery concludes.
#include <gmock/gmock.h>

#include "raft/configuration.h"
#include "raft/scripted_node.h"

namespace fleetbrain::raft {
namespace {

using testing::HasSubstr;

class DelayedMessageTest : public ScriptedNodeTest {
 protected:
  void deliver_delayed(Message message) {
    message.mutable_incarnations(0)->set_number(1);
    deliver_message(message);
  }
};

TEST_F(DelayedMessageTest, MakesNoSeedKnownEvenAfterAnotherRestart) {
  const Options options{.seed_members = make_ids({0, 1, 2})};
  start_node(options, make_bootstrap_state({MemberId{0}}));
  deliver_delayed(make_message(1));
  for (int start_count = 0; start_count < 2; ++start_count) {
    advance_time(2s);
    EXPECT_THAT(get_status().waiting_reason, HasSubstr("configured replicas [1, 2]"));
    restart_node(options);
  }
  deliver_message(make_recovery_reply(1));
  advance_time(2s);
  EXPECT_EQ(node->get_role(), Role::kLeader);
}

TEST_F(DelayedMessageTest, AReplyToAnEarlierRoundDoesNotCount) {
  introduce_peers(/*term=*/1);
  const std::vector replies{make_recovery_reply(1), make_recovery_reply(2), make_recovery_reply(3)};
  restart_node({});
  for (const Message& reply : replies) {
    deliver_message(reply);
  }
  EXPECT_EQ(node->get_role(), Role::kRecovering);
}

TEST_F(DelayedMessageTest, SuppliesNoEntries) {
  recover_up_to({.term = 3, .index = 2});
  const Message reply = make_fetch_reply(1, {.term = 3, .index = 2});
  deliver_delayed(reply);
  EXPECT_EQ(node->get_role(), Role::kRecovering);
  deliver_message(reply);
  EXPECT_EQ(node->get_role(), Role::kFollower);
}

TEST_F(DelayedMessageTest, DoesNotBackdateTheQuorumStart) {
  Message message = make_message(1);
  message.mutable_recovery_request();
  message.set_quorum_start_time_s(77);
  deliver_delayed(message);
  EXPECT_FALSE(list_sent(Message::kRecoveryReply).back().has_quorum_start_time_s());
  deliver_message(message);
  EXPECT_EQ(list_sent(Message::kRecoveryReply).back().quorum_start_time_s(), 77U);
}

TEST_F(DelayedMessageTest, DoesNotMoveAnEmptyDiskIntoItsGeneration) {
  start_node({}, StoredState{});
  Message message = make_message(1);
  message.set_term(get_first_term(kMaxCountedGeneration + 1) + 1);
  *message.mutable_configuration() = make_configuration(make_ids({0, 1}), make_ids({0, 1}));
  deliver_delayed(message);
  EXPECT_EQ(node->get_term(), 0U);
  ASSERT_TRUE(sent_messages.back().history_reply().requests_reply());
  message.mutable_history_reply()->set_incarnation(message.incarnations(0).number());
  deliver_message(message);
  EXPECT_EQ(node->get_term(), message.term());
}

TEST_F(DelayedMessageTest, NeitherRemovesTheMemberNorStartsAnElection) {
  recover_node();
  Message message = make_message(1);
  message.mutable_timeout_now();
  deliver_delayed(message);
  EXPECT_EQ(node->get_role(), Role::kFollower);
  message.mutable_removal_notice()->set_commit_index(1);
  deliver_delayed(message);
  EXPECT_FALSE(node->is_removed());
}

}  // namespace
}  // namespace fleetbrain::raft

#include <gmock/gmock.h>

#include "raft/configuration.h"
#include "raft/scripted_node.h"

namespace fleetbrain::raft {
namespace {

constexpr std::uint32_t kGeneration = kMaxCountedGeneration + 10;

class HistoryRuleTest : public ScriptedNodeTest {
 protected:
  // The log has had a leader in kGeneration.
  void start_in_generation(const Configuration& configuration, const Options& options = {}) {
    StoredState state = make_bootstrap_state(make_ids({0}));
    state.compacted.term = get_first_term(kGeneration) + 1;
    state.hard_state.set_term(state.compacted.term);
    encode_position(state.compacted, *state.applied.mutable_position());
    *state.applied.mutable_configuration() = configuration;
    start_node(options, state);
  }

  // The sender has a log of `generation` and no leader, and answers the current incarnation.
  Message make_history_reply(std::uint32_t sender_id, std::uint32_t generation) {
    Message message = make_message(sender_id);
    message.set_term(get_first_term(generation) + 1);
    *message.mutable_configuration() = three_voters;
    message.mutable_history_reply()->set_incarnation(message.incarnations(0).number());
    return message;
  }

  const Configuration three_voters = make_configuration(make_ids({0, 1, 2}), make_ids({0, 1, 2}));
};

TEST_F(HistoryRuleTest, YieldsOnlyToCurrentRepliesOfAMajorityInALaterGeneration) {
  for (const std::uint32_t first_id : {1, 3}) {
    SCOPED_TRACE(first_id == 1 ? "voters" : "seed members");
    start_in_generation(three_voters, {.seed_members = make_ids({0, 3, 4})});
    deliver_message(make_history_reply(first_id, kGeneration + 1));
    deliver_message(make_history_reply(first_id + 1, kGeneration - 1));
    Message delayed_reply = make_history_reply(first_id + 1, kGeneration + 1);
    delayed_reply.mutable_history_reply()->set_incarnation(1);
    deliver_message(delayed_reply);
    restart_peer(9);  // Starts another round.
    deliver_message(make_history_reply(first_id + 1, kGeneration + 1));
    EXPECT_FALSE(node->is_obsolete());
    deliver_message(make_history_reply(first_id, kGeneration + 1));
    EXPECT_TRUE(node->is_obsolete());
    sent_messages.clear();
    advance_time(1s);
    EXPECT_TRUE(sent_messages.empty());
    EXPECT_FALSE(install_snapshot({node->get_term(), 9}, three_voters));
  }
}

TEST_F(HistoryRuleTest, OnlyANewMemberInAnEarlierGenerationCountsAsHavingAnswered) {
  start_in_generation(make_configuration(make_ids({0}), make_ids({0, 1})));
  deliver_message(make_history_reply(1, kGeneration + 1));
  EXPECT_EQ(node->get_role(), Role::kRecovering);
  deliver_message(make_history_reply(1, kGeneration - 1));
  EXPECT_EQ(node->get_role(), Role::kFollower);
}

TEST_F(HistoryRuleTest, AnEmptyDiskReturnsToAnEarlierGenerationOnlyForItsLeader) {
  start_node({}, StoredState{});
  Message later = make_history_reply(1, kGeneration + 1);
  deliver_message(later);
  const std::uint64_t first_incarnation = later.history_reply().incarnation();
  later = make_history_reply(1, kGeneration + 1);
  EXPECT_GT(later.history_reply().incarnation(), first_incarnation);
  later.set_quorum_start_time_s(77);
  deliver_message(later);
  Message earlier = make_history_reply(2, kGeneration);
  deliver_message(earlier);
  EXPECT_EQ(node->get_term(), later.term());
  earlier.set_has_leader(true);
  deliver_message(earlier);
  EXPECT_EQ(sent_messages.back().term(), earlier.term());
  EXPECT_FALSE(sent_messages.back().has_quorum_start_time_s());
}

TEST_F(HistoryRuleTest, AnEmptyDiskStaysWithTheMajorityWhileItAnswers) {
  start_node({.seed_members = make_ids({0, 1, 2})}, StoredState{});
  const auto deliver_reply = [&](std::uint32_t sender_id, std::uint32_t generation) {
    deliver_message(make_history_reply(sender_id, generation));
    return get_generation(node->get_term());
  };
  EXPECT_EQ(deliver_reply(3, kGeneration + 1), kGeneration + 1);
  EXPECT_EQ(deliver_reply(1, kGeneration), kGeneration + 1);
  EXPECT_EQ(deliver_reply(2, kGeneration), kGeneration);
  for (int second = 0; second < 5; ++second) {
    advance_time(1s);
    EXPECT_EQ(deliver_reply(3, kGeneration + 1), kGeneration);
    deliver_reply(1, kGeneration);
  }
  EXPECT_FALSE(node->is_obsolete());
  advance_time(3s);
  EXPECT_EQ(deliver_reply(3, kGeneration + 1), kGeneration + 1);
}

TEST_F(HistoryRuleTest, ALogThatHasServedDoesNotJoinARestoreOfItsPosition) {
  Message reply = make_history_reply(1, kGeneration);
  encode_position(get_status().last_position, *reply.mutable_restored_position());
  deliver_message(reply);
  EXPECT_EQ(node->get_term(), 1U);
}

TEST_F(HistoryRuleTest, AFollowerAnswersAnotherGenerationWithItsLeaderAndRefusesToBeForced) {
  recover_node();
  deliver_message(make_append(2, /*term=*/2, {1, 1}, /*entry_count=*/1));
  Message reply = make_history_reply(1, kGeneration);
  reply.mutable_history_reply()->set_requests_reply(true);
  deliver_message(reply);
  EXPECT_EQ(sent_messages.back().history_reply().leader_id(), 2U);
  EXPECT_FALSE(node->force_recovery(now));
}

TEST_F(HistoryRuleTest, ALeaderOfReplacedVotersIsToldAndNotFollowed) {
  const Configuration replaced = make_configuration(make_ids({7}), make_ids({7}));
  start_in_generation(make_next_configuration(replaced, make_ids({0, 1, 2}), make_ids({0, 1, 2})));
  const Term term = node->get_term();
  Message append = make_append(7, term + 1, get_status().last_position, /*entry_count=*/1);
  *append.mutable_configuration() = replaced;
  deliver_message(append);
  EXPECT_EQ(node->get_term(), term);
  EXPECT_EQ(sent_messages.back().receiver_id(), 7U);
}

TEST_F(HistoryRuleTest, ALeadersReplyCancelsAForcedRecoveryForGood) {
  introduce_peers(/*term=*/1);
  ASSERT_TRUE(node->force_recovery(now));
  process_output();
  Message reply = make_recovery_reply(1);
  reply.mutable_recovery_reply()->set_is_leader(true);
  deliver_message(reply);
  advance_time(8s);
  restart_peer(1);
  advance_time(2s);
  EXPECT_EQ(node->get_term(), 1U);
}

TEST_F(HistoryRuleTest, AForcedRecoveryCollectsRepliesAgainAfterARestart) {
  ASSERT_TRUE(node->force_recovery(now));
  for (int restart_count = 0; restart_count < 10; ++restart_count) {
    advance_time(900ms);
    restart_peer(1);
  }
  EXPECT_EQ(node->get_term(), 1U);
  advance_time(2s);
  EXPECT_EQ(node->get_role(), Role::kLeader);
}

TEST_F(HistoryRuleTest, AnEmptyDiskInstallsTheBackupOfARestoredGroup) {
  start_node({}, StoredState{});
  deliver_message(make_history_reply(1, kGeneration));
  introduce_peers(node->get_term());
  for (const std::uint32_t sender_id : {1, 2}) {
    deliver_message(make_recovery_reply(sender_id, {3, 9}, three_voters));
  }
  EXPECT_FALSE(install_snapshot({3, 8}, three_voters));
  EXPECT_TRUE(install_snapshot({3, 9}, three_voters));
}

TEST_F(HistoryRuleTest, AMemberWithoutALeaderLooksForALaterGenerationAndYieldsToIt) {
  recover_node();
  node->set_seed_members(make_ids({9}));
  Message reply = make_history_reply(9, kGeneration);
  reply.set_has_leader(true);
  reply.mutable_history_reply()->set_is_from_leader(true);
  for (const bool is_overdue : {false, true}) {
    advance_time(1500ms);
    EXPECT_EQ(std::ranges::count(sent_messages, 9U, &Message::receiver_id) > 0, is_overdue);
    deliver_message(reply);
    EXPECT_EQ(node->is_obsolete(), is_overdue);
  }
}

TEST_F(HistoryRuleTest, AcceptsTheInvertedGroupIdOfRelease040) {
  restart_node({.group_id = 5});
  Message append = make_append(1, /*term=*/2, {1, 1}, /*entry_count=*/0);
  append.set_group_id(~std::uint64_t{5});
  deliver_message(append);
  EXPECT_EQ(node->get_term(), 2U);
}

TEST_F(HistoryRuleTest, AForcedGenerationIsSentOnlyOnceItIsSynced) {
  ASSERT_TRUE(node->force_recovery(now));
  stalls_write = [](const Write& write) { return !write.entries.empty(); };
  advance_time(8s);
  ASSERT_GT(get_generation(node->get_term()), 0U);
  Message message = make_history_reply(1, /*generation=*/0);
  message.clear_history_reply();
  deliver_message(message);
  EXPECT_EQ(sent_messages.back().term(), 1U);
}

TEST_F(HistoryRuleTest, AForcedGenerationDoesNotInheritTheStartOfAnEarlierQuorum) {
  Message message = make_message(1);
  message.set_quorum_start_time_s(1);
  deliver_message(message);
  node->set_wall_time(WallTime{kGeneration * 1s});
  ASSERT_TRUE(node->force_recovery(now));
  advance_time(8s);
  EXPECT_EQ(sent_messages.back().quorum_start_time_s(), get_generation(node->get_term()));
}

TEST_F(HistoryRuleTest, RefusesToForceAGenerationBeyondTheLimit) {
  node->set_wall_time(WallTime{kMaxGeneration * 1s});
  EXPECT_FALSE(node->force_recovery(now));
}

// The source of each complete round stops answering, so that another round follows.
TEST_F(HistoryRuleTest, ACompleteRoundCancelsAForcedRecoveryForGood) {
  introduce_peers(/*term=*/1);
  ASSERT_TRUE(node->force_recovery(now));
  process_output();
  recover_up_to({1, 5});
  advance_time(10s);
  EXPECT_EQ(node->get_term(), 1U);
}

TEST_F(HistoryRuleTest, ACompleteRoundCancelsAForcedRecoveryThatIsCopyingEntries) {
  introduce_peers(/*term=*/1);
  ASSERT_TRUE(node->force_recovery(now));
  process_output();
  deliver_message(make_recovery_reply(1, {1, 5}, get_status().configuration));
  while (list_sent(Message::kFetchRequest).empty()) {
    advance_time(10ms);
  }
  advance_time(600ms);  // The source stays silent.
  for (const std::uint32_t sender_id : {2, 3, 4}) {
    deliver_message(make_recovery_reply(sender_id));
  }
  EXPECT_EQ(node->get_role(), Role::kFollower);
  EXPECT_EQ(node->get_term(), 1U);
}

TEST_F(HistoryRuleTest, AMemberThatHasAnsweredTheRoundIsInNoOtherGeneration) {
  start_in_generation(three_voters);
  introduce_peers(node->get_term());
  deliver_message(make_recovery_reply(1));
  deliver_message(make_history_reply(1, kGeneration + 1));
  deliver_message(make_history_reply(2, kGeneration + 1));
  EXPECT_FALSE(node->is_obsolete());
}

TEST_F(HistoryRuleTest, ASeedInAnEarlierGenerationStaysUnknown) {
  start_in_generation(make_configuration(make_ids({0}), make_ids({0})),
                      {.seed_members = make_ids({0, 1})});
  deliver_message(make_history_reply(1, kGeneration - 1));
  advance_time(2s);
  EXPECT_EQ(node->get_role(), Role::kRecovering);
}

TEST_F(HistoryRuleTest, AnEmptyDiskThatHasALeaderJoinsNoOtherGeneration) {
  start_node({}, StoredState{});
  deliver_message(make_append(1, /*term=*/2, {2, 9}, /*entry_count=*/0));
  deliver_message(make_history_reply(2, kGeneration));
  EXPECT_EQ(node->get_term(), 2U);
}

TEST_F(HistoryRuleTest, ARestoredLeaderAnnouncesItselfToTheMembersOfTheBackup) {
  SnapshotMetadata backup;
  encode_position({2, 9}, *backup.mutable_position());
  *backup.mutable_configuration() = make_configuration(make_ids({7}), make_ids({7}));
  start_node({}, make_restored_state(make_ids({0}), backup, kGeneration));
  advance_time(2s);
  EXPECT_GT(std::ranges::count(sent_messages, 7U, &Message::receiver_id), 0);
}

TEST_F(HistoryRuleTest, AForcedRecoveryCollectsRepliesAgainAfterAPause) {
  ASSERT_TRUE(node->force_recovery(now));
  process_output();
  now += 10s;
  advance_time(900ms);
  EXPECT_EQ(node->get_term(), 1U);
  advance_time(1s);
  EXPECT_EQ(node->get_role(), Role::kLeader);
}

TEST_F(HistoryRuleTest, TheLeaderOfALaterGenerationCancelsAForcedRecovery) {
  recover_node();
  ASSERT_TRUE(node->force_recovery(now));
  process_output();
  Message reply = make_history_reply(1, kGeneration);
  reply.set_has_leader(true);
  reply.mutable_history_reply()->set_is_from_leader(true);
  deliver_message(reply);
  ASSERT_FALSE(node->is_obsolete());
  advance_time(8s);
  EXPECT_EQ(node->get_term(), 1U);
}

TEST_F(HistoryRuleTest, OnlyAnUnusedRestoreOfTheSameBackupJoinsALaterOne) {
  SnapshotMetadata backup;
  encode_position({2, 9}, *backup.mutable_position());
  const auto joins_restore = [&](LogPosition position, bool has_voted) {
    StoredState state = make_restored_state(make_ids({0, 1, 2}), backup, kGeneration);
    if (has_voted) {
      state.hard_state.set_voted_for(0);
    }
    start_node({}, state);
    Message reply = make_history_reply(1, kGeneration + 1);
    *reply.mutable_configuration() = get_status().configuration;
    encode_position(position, *reply.mutable_restored_position());
    deliver_message(reply);
    return node->get_term() == reply.term();
  };
  EXPECT_TRUE(joins_restore({2, 9}, /*has_voted=*/false));
  EXPECT_FALSE(joins_restore({2, 9}, /*has_voted=*/true));
  EXPECT_FALSE(joins_restore({2, 8}, /*has_voted=*/false));
}

TEST_F(HistoryRuleTest, ARecoveryReplyReportsAReplacingGenerationAndAForcedRecovery) {
  records.newest_generation = kGeneration;
  restart_node({});
  ASSERT_TRUE(node->force_recovery(now));
  process_output();
  Message request = make_message(1);
  request.mutable_recovery_request();
  deliver_message(request);
  ASSERT_EQ(list_sent(Message::kRecoveryReply).size(), 1U);
  const proto::RaftRecoveryReply reply = list_sent(Message::kRecoveryReply)[0].recovery_reply();
  EXPECT_EQ(reply.replacing_generation(), kGeneration);
  EXPECT_TRUE(reply.is_forced());
}

TEST_F(HistoryRuleTest, AnotherMembersForcedRecoveryCancelsItsOwn) {
  introduce_peers(/*term=*/1);
  ASSERT_TRUE(node->force_recovery(now));
  process_output();
  Message reply = make_recovery_reply(1);
  reply.mutable_recovery_reply()->set_is_forced(true);
  deliver_message(reply);
  advance_time(10s);
  EXPECT_EQ(node->get_term(), 1U);
}

TEST_F(HistoryRuleTest, RefusesToForceARecoveryWithUnreadableRecords) {
  records.read_error = "cannot list the records";
  restart_node({});
  const Result<> result = node->force_recovery(now);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message, records.read_error);
}

TEST_F(HistoryRuleTest, ARestartedQuorumSurveysTheOtherProcessesFirst) {
  for (const bool has_absence_reply : {false, true}) {
    start_in_generation(three_voters);
    node->set_possible_members(make_ids({0, 1, 2, 7}));
    introduce_peers(node->get_term());
    for (const std::uint32_t sender_id : {1, 2}) {
      Message reply = make_recovery_reply(sender_id);
      reply.set_is_recovering(true);
      deliver_message(reply);
    }
    const Message survey = list_sent(Message::kRecoveryRequest).back();
    ASSERT_EQ(survey.receiver_id(), 7U);
    EXPECT_TRUE(survey.recovery_request().is_survey());
    if (has_absence_reply) {
      deliver_message(make_absence_reply(survey, Term{}));
    }
    EXPECT_EQ(node->get_role(), has_absence_reply ? Role::kFollower : Role::kRecovering);
  }
}

TEST_F(HistoryRuleTest, ItsMessagesCarryALaterGenerationOfTheStateMachine) {
  node->set_state_generation(kGeneration);
  advance_time(1s);
  EXPECT_EQ(sent_messages.back().state_generation(), kGeneration);
}

}  // namespace
}  // namespace fleetbrain::raft

#include <gtest/gtest-spi.h>

#include <algorithm>

#include "raft/group_fixture.h"

namespace fleetbrain::raft {
namespace {

class ElectionTest : public GroupFixture {
 protected:
  // Virtual time from the leader's crash until its successor has applied an entry.
  Duration measure_median_failover(GroupSettings settings, bool closes_connections) {
    std::vector<Duration> pauses;
    for (settings.seed = 1; settings.seed <= 41; ++settings.seed) {
      start_group(settings);
      group->run_for(group->random.draw_duration(2s, 3s));
      const BrainTime crash_time = group->now;
      group->stop_member(get_leader(), closes_connections);
      EXPECT_TRUE(wait_for_leader());
      pauses.push_back(group->now - crash_time);
    }
    std::ranges::sort(pauses);
    const Duration median = pauses[pauses.size() / 2];
    RecordProperty("median_ms_" + std::to_string(++measurement_count_),
                   std::to_string(to_milliseconds(median)));
    return median;
  }

 private:
  int measurement_count_ = 0;
};

TEST_F(ElectionTest, ElectsSoonAfterTheLastMemberOfANewGroupStarts) {
  group.emplace(GroupSettings{.voter_count = 5});
  for (SimulatedMember& member : group->members) {
    group->run_for(3s);
    group->start_member(member);
  }
  EXPECT_TRUE(wait_for_convergence(100ms));
}

TEST_F(ElectionTest, ElectsASoleVoter) {
  start_group({.voter_count = 1});
  EXPECT_EQ(commit_commands(3), 5U);
}

TEST_F(ElectionTest, ReplacesASilentLeaderWithinTheMedianLimit) {
  EXPECT_LT(measure_median_failover({.voter_count = 3}, false), 200ms);
  EXPECT_LT(measure_median_failover({.voter_count = 5}, false), 200ms);
}

TEST_F(ElectionTest, ReplacesALeaderWhoseConnectionsCloseWithoutTheTimeout) {
  EXPECT_LT(measure_median_failover({.voter_count = 5}, true), 30ms);
  EXPECT_LT(measure_median_failover({.voter_count = 5, .min_delay = 30ms, .max_delay = 32ms}, true),
            300ms);
}

TEST_F(ElectionTest, ElectsOverLinksAndDisksSlowerThanTheElectionTimeout) {
  start_group(
      {.min_delay = 200ms, .max_delay = 220ms, .min_sync_delay = 200ms, .max_sync_delay = 300ms});
  const Term term = get_leader().node->get_term();
  group->run_for(10s);
  EXPECT_EQ(get_leader().node->get_term(), term);
}

TEST_F(ElectionTest, KeepsALeaderThatWasElectedOverALongRoundTrip) {
  for (const Duration delay : {400ms, 700ms}) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      expect_no_violation();
      group.emplace(GroupSettings{.seed = seed, .min_delay = delay, .max_delay = delay + 10ms});
      group->start_stopped_members();
      ASSERT_TRUE(wait_for_convergence(60s)) << "seed=" << seed;
      const Term term = get_leader().node->get_term();
      group->run_for(10s);
      commit_commands(1);
      EXPECT_EQ(get_leader().node->get_term(), term) << "seed=" << seed;
    }
  }
}

// A healthy replica's sync takes up to 1.5 s, and a vote can wait for two.
TEST_F(ElectionTest, ElectsALeaderIfAVoteTakesThreeSecondsToSync) {
  start_group({.voter_count = 3});
  get_follower(1).extra_sync_delay = 3s;
  get_follower(2).extra_sync_delay = 3s;
  group->stop_member(get_leader(), /*closes_connections=*/true);
  EXPECT_TRUE(wait_for_leader(120s));
}

using ElectionKnownIssueTest = GroupFixture;

// See journal/open/limit_long_round_trip.md.
TEST_F(ElectionKnownIssueTest, RoundTripAboveTheLongestCampaignElectsNoLeader) {
  group.emplace(GroupSettings{.min_delay = 3000ms, .max_delay = 3010ms});
  group->start_stopped_members();
  const bool has_leader = wait_for_leader(120s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader) << "no leader", "no leader");
}

TEST_F(ElectionTest, ReplacesALeaderAfterTheFollowersDisksHaveBecomeSlow) {
  for (const Duration sync_delay : {450ms, 900ms}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      start_group({.seed = seed, .voter_count = 3});
      group->run_for(2s);
      get_follower(0).extra_sync_delay = sync_delay;
      get_follower(1).extra_sync_delay = seed % 2 == 0 ? sync_delay : 0ms;
      const Term term = get_leader().node->get_term();
      group->stop_member(get_leader(), /*closes_connections=*/true);
      group->run_for(15s);
      ASSERT_TRUE(wait_for_leader()) << "seed=" << seed;
      EXPECT_LE(get_leader().node->get_term(), term + 10) << "seed=" << seed;
    }
  }
}

TEST_F(ElectionTest, KeepsTheLeaderWhenTheWholeHostStalls) {
  start_group({.voter_count = 5});
  const Term term = get_leader().node->get_term();
  for (Duration stall = 50ms; stall < 3s; stall += 70ms) {
    for (SimulatedMember& member : group->members) {
      group->pause_member(member, stall + group->random.draw_duration({}, 20ms));
    }
    group->run_for(stall + 500ms);
  }
  EXPECT_EQ(get_leader().node->get_term(), term);
}

TEST_F(ElectionTest, ElectsAtOnceWhenTheLeaderDisconnectedDuringAStall) {
  start_group({.voter_count = 5});
  SimulatedMember& old_leader = get_leader();
  for (SimulatedMember& member : group->members) {
    group->pause_member(member, 10s);
  }
  group->stop_member(old_leader);
  group->run_for(10s - 1ms);
  // The disconnection is each member's first input after the stall.
  for (SimulatedMember& member : group->members) {
    if (member.node) {
      member.node->handle_disconnection(group->now, old_leader.id);
    }
  }
  EXPECT_TRUE(wait_for_leader(100ms));
}

// A leader that stalls then cannot hand over, so that each new term is due to a timeout.
void exclude_successors(SimulatedGroup& group) {
  for (SimulatedMember& member : group.members) {
    member.node->set_preferred_leader(false);
  }
}

TEST_F(ElectionTest, AdaptsToRecurringStallsOfTheLeader) {
  start_group({.voter_count = 5});
  exclude_successors(*group);
  const Term term = get_leader().node->get_term();
  for (int stall_count = 0; stall_count < 50; ++stall_count) {
    group->pause_member(get_leader(), 250ms);
    group->run_for(1s);
  }
  EXPECT_LE(get_leader().node->get_term(), term + 2);
  group->run_for(40s);
  EXPECT_EQ(group->get_status(get_follower(1)).election_timeout, 150ms);
}

TEST_F(ElectionTest, OneLongStallDoesNotRaiseTheTimeoutToItsMaximum) {
  start_group({.voter_count = 5});
  SimulatedMember& follower = get_follower(1);
  group->pause_member(follower, 800ms);
  group->run_for(1s);
  EXPECT_LE(group->get_status(follower).election_timeout, 300ms);
}

TEST_F(ElectionTest, AdaptsInStepsToRecurringLongStallsOfTheLeader) {
  start_group({.voter_count = 5});
  exclude_successors(*group);
  Term term = 0;
  for (int stall_count = 0; stall_count < 50; ++stall_count) {
    term = stall_count == 8 ? get_leader().node->get_term() : term;
    group->pause_member(get_leader(), 600ms);
    group->run_for(2s);
  }
  EXPECT_EQ(get_leader().node->get_term(), term);
}

TEST_F(ElectionTest, KeepsTheLeaderOfABareMajorityUnderHeavyLoss) {
  start_group({});
  const Term term = get_leader().node->get_term();
  group->stop_member(get_follower(1));
  group->settings.loss_probability = 0.3;
  group->run_for(120s);
  EXPECT_EQ(get_leader().node->get_term(), term);
}

TEST_F(ElectionTest, TransfersLeadershipToTheFollowerThatRepliedLast) {
  for (const std::uint32_t offset : {1, 2}) {
    start_group({});
    SimulatedMember& successor = get_follower(3 - offset);
    group->stop_member(get_follower(offset));
    group->run_for(100ms);
    SimulatedMember& old_leader = get_leader();
    ASSERT_TRUE(old_leader.node->transfer_leadership(group->now));
    group->process_output(old_leader);
    group->run_for(20ms);
    EXPECT_EQ(get_leader().id, successor.id);
  }
}

TEST_F(ElectionTest, AMemberWithTheNewerLogCampaignsWhenItRefusesACandidate) {
  start_group({});
  SimulatedMember& candidate = get_follower(1);
  SimulatedMember& successor = get_follower(2);
  SimulatedMember& old_leader = get_leader();
  for (int stall_count = 0; stall_count < 5; ++stall_count) {
    group->pause_member(successor, 600ms);
    group->run_for(700ms);
  }
  const Duration timeout = group->get_status(successor).election_timeout;
  ASSERT_GT(timeout, 800ms);
  group->cut_links = {{old_leader.id, candidate.id}};
  commit_commands(1);
  group->stop_member(old_leader);
  EXPECT_TRUE(wait_for_leader(timeout * 9 / 10));
}

TEST_F(ElectionTest, KeepsTheLeaderWhenAnIsolatedFollowerReturns) {
  start_group({});
  const Term term = get_leader().node->get_term();
  group->isolate_member(get_follower(1).id);
  group->run_for(5s);
  group->cut_links.clear();
  group->run_for(1s);
  EXPECT_EQ(get_leader().node->get_term(), term);
}

TEST_F(ElectionTest, ReplacesALeaderThatCanSendButNotReceive) {
  start_group({});
  SimulatedMember& old_leader = get_leader();
  group->cut_links = {{get_follower(1).id, old_leader.id}, {get_follower(2).id, old_leader.id}};
  ASSERT_TRUE(group->request_read(old_leader));
  group->run_for(400ms);
  EXPECT_NE(get_leader().id, old_leader.id);
  EXPECT_TRUE(old_leader.pending_reads.empty());
  EXPECT_EQ(group->confirmed_read_count, 0U);
}

TEST_F(ElectionTest, TransfersLeadershipWithoutATimeout) {
  start_group({.voter_count = 5});
  SimulatedMember& old_leader = get_leader();
  SimulatedMember& successor = get_follower(2);
  group->propose_command(old_leader, 100);
  ASSERT_TRUE(old_leader.node->transfer_leadership(group->now, successor.id));
  EXPECT_FALSE(group->propose_command(old_leader));
  group->run_for(10ms);
  EXPECT_EQ(get_leader().id, successor.id);
}

TEST_F(ElectionTest, AcceptsProposalsAgainAfterAFailedTransfer) {
  start_group({});
  SimulatedMember& successor = get_follower(1);
  group->stop_member(successor);
  ASSERT_TRUE(get_leader().node->transfer_leadership(group->now, successor.id));
  group->run_for(1s);
  EXPECT_TRUE(group->propose_command(get_leader()));
  EXPECT_FALSE(get_leader().node->transfer_leadership(group->now, successor.id));
}

TEST_F(ElectionTest, ReplacesALeaderWhoseDiskStalls) {
  start_group({});
  SimulatedMember& old_leader = get_leader();
  old_leader.extra_sync_delay = 1min;
  group->propose_command(old_leader);
  group->run_for(1500ms);
  EXPECT_NE(get_leader().id, old_leader.id);
}

}  // namespace
}  // namespace fleetbrain::raft

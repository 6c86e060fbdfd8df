#include "raft/group_fixture.h"

namespace fleetbrain::raft {
namespace {

class SlowLeaderTest : public GroupFixture {
 protected:
  SlowLeaderTest() {
    start_group({});
    first_term = get_leader().node->get_term();
  }

  // Proposes a command every 250 ms, each after a call of `apply_fault` with the leader.
  void run_commands(Duration duration,
                    const std::function<void(SimulatedMember&)>& apply_fault = nullptr) {
    for (const BrainTime end_time = group->now + duration; group->now < end_time;) {
      ASSERT_TRUE(wait_for_leader());
      SimulatedMember& leader = get_leader();
      group->propose_command(leader);
      if (apply_fault) {
        apply_fault(leader);
      }
      group->run_for(250ms);
    }
    ASSERT_TRUE(wait_for_leader());
  }

  Term count_elections() { return get_leader().node->get_term() - first_term; }

  Term first_term = 0;
};

TEST_F(SlowLeaderTest, LeaderWithSlowSyncsHandsOverToTheFastestFollower) {
  get_follower(0).extra_sync_delay = 200ms;
  get_follower(1).extra_sync_delay = 20ms;
  const MemberId fastest_id = get_follower(2).id;
  run_commands(4s);
  EXPECT_EQ(get_leader().id, fastest_id);
  run_commands(5min);
  EXPECT_EQ(count_elections(), 1);
}

TEST_F(SlowLeaderTest, LeaderThatStallsRepeatedlyHandsOver) {
  SimulatedMember& old_leader = get_leader();
  run_commands(4s, [&](SimulatedMember&) { group->pause_member(old_leader, 110ms); });
  EXPECT_NE(get_leader().id, old_leader.id);
  EXPECT_EQ(count_elections(), 1);
}

TEST_F(SlowLeaderTest, OneSlowSecondKeepsTheLeader) {
  run_commands(2s);
  get_leader().extra_sync_delay = 200ms;
  run_commands(1s);
  get_leader().extra_sync_delay = 0ms;
  run_commands(10s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(SlowLeaderTest, DelaysThatAllMembersShareKeepTheLeader) {
  for (SimulatedMember& member : group->members) {
    member.extra_sync_delay = 100ms;
  }
  run_commands(30s, [&](SimulatedMember&) {
    for (SimulatedMember& member : group->members) {
      group->pause_member(member, 110ms);
    }
  });
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(SlowLeaderTest, NoFollowerSucceedsThatIsNotPreferredOrWhoseDiskHangs) {
  get_follower(0).extra_sync_delay = 200ms;
  get_follower(1).node->set_preferred_leader(false);
  get_follower(2).extra_sync_delay = 1h;
  std::size_t order_count = 0;
  group->message_filter = [&](const Message& message) {
    order_count += message.has_timeout_now() ? 1 : 0;
    return true;
  };
  run_commands(20s);
  EXPECT_EQ(order_count, 0);
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(SlowLeaderTest, StallsThatFollowTheLeadershipCauseOneTransferForEachFollower) {
  run_commands(100s, [&](SimulatedMember& leader) { group->pause_member(leader, 110ms); });
  EXPECT_EQ(count_elections(), 2);
}

}  // namespace
}  // namespace fleetbrain::raft

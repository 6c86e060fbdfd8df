#include <gtest/gtest.h>

#include "ledger/replica/outbox.h"
#include "ledger/replica/test_cluster.h"

namespace fleetbrain {
namespace {

using Response = proto::LedgerResponse;

constexpr std::uint32_t kClient = 4;

class RouterTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.bootstrap_disks();
    cluster.start_brains();
    submit_tasks(cluster, kClient, "a", 1);
    cluster.run_for(1s);
    leader = *cluster.find_leader();
  }

  Duration measure_submission(std::uint32_t index, const std::string& prefix) {
    const BrainTime start_time = cluster.get_time();
    submit_tasks(cluster, index, prefix, 1);
    return cluster.get_time() - start_time;
  }

  TestCluster cluster{{.ledger = {.max_pending_request_count = 100}}};
  std::uint32_t leader = 0;
};

TEST_F(RouterTest, EveryBrainReachesTheLeader) {
  for (std::uint32_t index = 0; index < 5; ++index) {
    const std::string prefix = "b" + std::to_string(index);
    EXPECT_LT(measure_submission(index, prefix), 5ms);
    expect_tasks(cluster, (index + 1) % 5, prefix, 1);
  }
}

TEST_F(RouterTest, ReplacesASilentLeaderByOneOfALowerTerm) {
  constexpr std::uint32_t kSilentLeader = 3;
  cluster.kill_brain(kSilentLeader);
  proto::PeerMessage message;
  message.set_format_version(kPeerFormatVersion);
  message.set_max_ledger_version(kMaxLedgerVersion);
  proto::PeerItem& item = *message.add_items();
  item.set_site_id(TestCluster::kSiteId.value);
  item.mutable_leader_info()->set_term(cluster.get_status(leader).term + 10);
  item.mutable_leader_info()->set_leader_id(kSilentLeader);
  // The live leader's own brain too, to which no other brain can confirm it.
  for (const std::uint32_t index : {kClient, leader}) {
    cluster.get_node(index).handle_peer_message(cluster.get_time(), BrainId{kSilentLeader},
                                                message);
    EXPECT_EQ(cluster.call_ledger(index, make_get_request("a0")).status(), Response::STATUS_OK);
  }
}

TEST_F(RouterTest, RequestFollowsTheElectionAfterASilentCrash) {
  cluster.kill_brain(leader);
  std::optional<BrainTime> response_time;
  cluster.submit_request(kClient, make_submit_request("b0"), 5s, [&](const Response& response) {
    EXPECT_EQ(response.status(), Response::STATUS_OK);
    response_time = cluster.get_time();
  });
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));
  cluster.run_for(5ms);
  EXPECT_TRUE(response_time);
}

TEST_F(RouterTest, DisconnectionHintShortensTheOutage) {
  cluster.kill_brain(leader);
  for (std::uint32_t index = 0; index < 5; ++index) {
    if (index != leader) {
      cluster.get_node(index).handle_peer_disconnect(cluster.get_time(), BrainId{leader});
    }
  }
  EXPECT_LT(measure_submission(kClient, "b"), 100ms);
}

TEST_F(RouterTest, IsolatedLeaderRepliesNoRead) {
  cluster.isolated_indices = {leader};
  EXPECT_EQ(cluster.call_ledger(leader, make_get_request("a0"), 3s).status(),
            Response::STATUS_UNAVAILABLE);
  expect_tasks(cluster, kClient, "a", 1);
}

TEST_F(RouterTest, GracefulStopHandsLeadershipOver) {
  LedgerNode& node = cluster.get_node(leader);
  node.begin_graceful_stop(cluster.get_time());
  EXPECT_FALSE(node.is_stopped());
  EXPECT_LT(measure_submission(kClient, "b"), 20ms);
  EXPECT_TRUE(node.is_stopped());
  EXPECT_NE(cluster.find_leader(), leader);
}

TEST_F(RouterTest, RefusesRequestsBeyondThePendingLimit) {
  cluster.isolated_indices = {kClient};
  std::map<Response::Status, int> counts;
  for (int number = 0; number < 101; ++number) {
    cluster.submit_request(kClient, make_get_request("a0"), 1s,
                           [&](const Response& response) { ++counts[response.status()]; });
  }
  cluster.run_for(1s);
  EXPECT_EQ(counts, (std::map<Response::Status, int>{{Response::STATUS_UNAVAILABLE, 100},
                                                     {Response::STATUS_OVERLOADED, 1}}));
  EXPECT_EQ(cluster.get_node(kClient).get_next_deadline(), BrainTime::max());
}

TEST_F(RouterTest, RefusesAnUnknownSite) {
  proto::LedgerRequest request = make_get_request("a0");
  request.set_site_id(99);
  Response result;
  cluster.get_node(kClient).submit_request(
      cluster.get_time(), request, 1s,
      [&](BrainTime /*now*/, Response response) { result = std::move(response); });
  EXPECT_EQ(result.status(), Response::STATUS_NOT_FOUND);
  EXPECT_EQ(result.error_message(), "site_id=99 is not configured");
}

TEST_F(RouterTest, ConcurrentRequestsShareOneSync) {
  const auto count_syncs = [&] {
    return cluster.get_node(leader).get_status().counters.sync_count;
  };
  const std::uint64_t initial_count = count_syncs();
  int saved_count = 0;
  for (int number = 0; number < 100; ++number) {
    cluster.submit_request(
        kClient, make_submit_request("b" + std::to_string(number)), 1s,
        [&](const Response& response) { saved_count += response.status() == Response::STATUS_OK; });
  }
  cluster.run_for(10ms);
  EXPECT_EQ(saved_count, 100);
  EXPECT_EQ(count_syncs() - initial_count, 1);
}

proto::LedgerRequest make_boot_request(std::uint32_t robot_id) {
  proto::LedgerRequest request;
  request.set_site_id(TestCluster::kSiteId.value);
  request.mutable_robot_call()->set_robot_id(robot_id);
  request.mutable_robot_call()->mutable_boot_request()->set_nonce(std::string(16, 'n'));
  return request;
}

TEST_F(RouterTest, RepeatsALimitedNumberOfLostBootCallsEarly) {
  cluster.isolated_indices = {kClient};
  int response_count = 0;
  for (std::uint32_t robot_id = 0; robot_id < 90; ++robot_id) {
    cluster.submit_request(kClient, make_boot_request(robot_id), 5s,
                           [&](const Response&) { ++response_count; });
  }
  cluster.run_for(10ms);
  cluster.isolated_indices.clear();
  cluster.run_for(100ms);
  EXPECT_EQ(response_count, 32);
  cluster.run_for(500ms);
  EXPECT_EQ(response_count, 90);
}

// Counts the messages that a brain sends in 4 s while no member answers.
int count_unanswered_messages(std::uint32_t brain_count) {
  TestCluster cluster({.brain_count = brain_count});
  cluster.start_brain(kClient);
  cluster.submit_request(kClient, make_get_request("a"), 5s, [](const Response&) {});
  cluster.run_for(4s);
  return cluster.sent_message_count;
}

TEST(RouterScaleTest, LeaderQueriesOfAllBrainsDoNotGrowWithTheSubset) {
  const int small_subset_total = 40 * count_unanswered_messages(40);
  EXPECT_GT(small_subset_total, 0);
  EXPECT_LT(640 * count_unanswered_messages(640), 3 * small_subset_total);
}

}  // namespace
}  // namespace fleetbrain

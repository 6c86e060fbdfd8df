// Links between brains that have a low rate or a long delay.

#include <gtest/gtest.h>

#include "ledger/replica/test_cluster.h"
#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

class SlowLinkTest : public testing::TestWithParam<int> {
 protected:
  static constexpr int kPayloadBytes = 4000;

  void SetUp() override {
    cluster.compute_delay = [this](BrainId sender_id, BrainId receiver_id, std::size_t byte_count) {
      received_bytes[receiver_id.value] += byte_count;
      BrainTime& idle_time = idle_times[{sender_id, receiver_id}];
      idle_time = std::max(idle_time, cluster.get_time()) +
                  8000ns * static_cast<std::int64_t>(byte_count) / rate_mbit_s;
      return idle_time - cluster.get_time() + 300us + delays[sender_id.value];
    };
    cluster.bootstrap_disks();
    cluster.start_brains();
    cluster.run_for(2s);
    leader = cluster.find_leader().value();
  }

  static proto::LedgerRequest make_bulk_request(const std::string& prefix, int task_count) {
    proto::LedgerRequest request;
    for (int index = 0; index < task_count; ++index) {
      proto::Task& task = *request.mutable_submit_tasks()->add_tasks();
      task.set_id(prefix + std::to_string(index));
      task.set_payload(std::string(kPayloadBytes, '1'));
    }
    return request;
  }

  // Returns the time until another brain leads, while the followers get only announcements.
  Duration measure_failover(bool completes_messages) {
    cluster.kill_brain(leader);
    const BrainTime start_time = cluster.get_time();
    const auto deliver_message = [&](std::uint32_t next_message_bytes) {
      proto::PeerMessage message;
      message.set_format_version(1);
      message.set_max_ledger_version(kMaxLedgerVersion);
      message.set_next_message_bytes(next_message_bytes);
      for (const std::uint32_t offset : {1, 2}) {
        cluster.get_node((leader + offset) % 3)
            .handle_peer_message(cluster.get_time(), BrainId{leader}, message);
      }
    };
    deliver_message(256 << 10);
    while (!cluster.find_leader() && cluster.get_time() < start_time + 10s) {
      if (completes_messages) {
        deliver_message(256 << 10);
        cluster.run_for(1ms);
        deliver_message(0);
      }
      cluster.run_for(10ms);
    }
    return cluster.get_time() - start_time;
  }

  int rate_mbit_s = 1000;
  std::map<std::uint32_t, Duration> delays;  // By sender.
  std::map<std::uint32_t, std::size_t> received_bytes;
  std::map<std::pair<BrainId, BrainId>, BrainTime> idle_times;
  TestCluster cluster{{.ledger = {}}};
  std::uint32_t leader = 0;
};

TEST_P(SlowLinkTest, BulkSubmissionsAndLargeReadsCauseNoElection) {
  rate_mbit_s = GetParam();
  const std::uint64_t term = cluster.get_status(leader).term;
  proto::LedgerRequest list;
  list.mutable_list_tasks()->set_limit(1000);
  for (const bool is_read : {false, true}) {
    int success_count = 0;
    for (std::uint32_t index = 0; index < 3; ++index) {
      cluster.submit_request(
          index, is_read ? list : make_bulk_request(std::to_string(index) + "-", 200), 60s,
          [&](const proto::LedgerResponse& response) { success_count += is_ok(response) ? 1 : 0; });
    }
    cluster.run_for(61s);
    EXPECT_GT(success_count, 0);
    EXPECT_EQ(cluster.get_status(leader).term, term) << "is_read=" << is_read;
  }
}

TEST_P(SlowLinkTest, ForwardedPageCrossesTheLinkOnce) {
  constexpr std::uint32_t kForwarder = 4;
  constexpr int kReadCount = 4;
  ASSERT_TRUE(is_ok(cluster.call_ledger(leader, make_bulk_request("a", 200))));
  rate_mbit_s = GetParam();
  received_bytes.clear();
  proto::LedgerRequest list;
  list.mutable_list_tasks()->set_limit(1000);
  std::size_t page_bytes = 0;
  for (int index = 0; index < kReadCount; ++index) {
    const proto::LedgerResponse response = cluster.call_ledger(kForwarder, list, 3s);
    ASSERT_TRUE(is_ok(response)) << "index=" << index;
    page_bytes = response.ByteSizeLong();
  }
  EXPECT_LT(received_bytes[kForwarder], (kReadCount + 1) * page_bytes);
}

TEST_P(SlowLinkTest, SnapshotTransferSendsFewDuplicates) {
  constexpr int kTaskCount = 4000;
  ASSERT_TRUE(is_ok(cluster.call_ledger(leader, make_bulk_request("a", kTaskCount))));
  const std::uint32_t follower = (leader + 1) % 3;
  cluster.kill_brain(follower);
  cluster.erase_disk(follower);
  rate_mbit_s = GetParam();
  received_bytes.clear();
  cluster.start_brain(follower);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_converged(); }, 120s));
  EXPECT_EQ(cluster.get_node(follower).get_status().counters.installed_snapshot_count, 1);
  EXPECT_LT(received_bytes[follower], kTaskCount * kPayloadBytes * 3 / 2);
}

INSTANTIATE_TEST_SUITE_P(RatesInMbitPerSecond, SlowLinkTest, testing::Values(2, 5, 10));

TEST_F(SlowLinkTest, MessageThatNeverArrivesDelaysAFailoverByItsTimeout) {
  EXPECT_LT(measure_failover(/*completes_messages=*/false), 1400ms);
}

TEST_F(SlowLinkTest, SilenceOfTheLeaderEndsTheWaitForItsMessage) {
  cluster.kill_brain(leader);
  proto::PeerMessage announcement;
  announcement.set_format_version(1);
  announcement.set_max_ledger_version(kMaxLedgerVersion);
  announcement.set_next_message_bytes(1 << 20);
  for (const std::uint32_t offset : {1, 2}) {
    cluster.get_node((leader + offset) % 3)
        .handle_peer_message(cluster.get_time(), BrainId{leader}, announcement);
  }
  cluster.run_for(750ms);
  ASSERT_FALSE(cluster.find_leader());
  for (const std::uint32_t offset : {1, 2}) {
    cluster.get_node((leader + offset) % 3)
        .handle_peer_silence(cluster.get_time(), BrainId{leader});
  }
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_leader().has_value(); }, 350ms));
}

TEST_F(SlowLinkTest, MessagesOfOtherSitesDelayAFailoverOnlyByTheirTransit) {
  EXPECT_LT(measure_failover(/*completes_messages=*/true), 350ms);
}

TEST_F(SlowLinkTest, DistantMemberOfABusySiteIsPromoted) {
  delays[3] = 100ms;
  proto::LedgerRequest change;
  for (const std::uint32_t member_id : {leader, (leader + 1) % 3, 3U}) {
    change.mutable_admin_request()->mutable_change_members()->add_members(member_id);
  }
  ASSERT_TRUE(is_ok(cluster.call_ledger(leader, change)));
  for (int index = 0; index < 300; ++index) {
    submit_tasks(cluster, leader, std::to_string(index), 1);
    cluster.run_for(10ms);
  }
  EXPECT_EQ(std::ranges::count(cluster.get_status(leader).members, BrainId{3}), 1);
  EXPECT_FALSE(cluster.get_status(leader).is_changing_members);
}

}  // namespace
}  // namespace fleetbrain

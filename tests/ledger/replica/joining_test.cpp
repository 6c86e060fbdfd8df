#include <gtest/gtest.h>
#include <malloc.h>

#include "ledger/replica/outbox.h"
#include "ledger/replica/test_cluster.h"

namespace fleetbrain {
namespace {

// Each brain looks for the leader, reports once, and disappears.
void join_brains(TestCluster& cluster, std::uint32_t first_id, std::uint32_t count) {
  for (std::uint32_t id = first_id; id < first_id + count; ++id) {
    proto::PeerMessage message;
    message.set_format_version(kPeerFormatVersion);
    message.set_max_ledger_version(kMaxLedgerVersion);
    message.add_items()->mutable_leader_query();
    proto::LedgerRequest& request =
        *message.add_items()->mutable_forwarded_request()->mutable_request();
    message.mutable_items(1)->mutable_forwarded_request()->set_request_id(id);
    request.set_site_id(TestCluster::kSiteId.value);
    for (proto::PeerItem& item : *message.mutable_items()) {
      item.set_site_id(TestCluster::kSiteId.value);
    }
    proto::LoadReport& report = *request.mutable_load_report();
    report.set_brain_id(id);
    report.set_can_serve(true);
    report.set_capacity_hz(100);
    report.mutable_announcement()->set_zone("region");
    report.mutable_announcement()->set_worker_count(1);
    report.mutable_announcement()->set_robot_address(std::string(16, 'a'));
    for (std::uint32_t index = 0; index < 3; ++index) {
      cluster.get_node(index).handle_peer_message(cluster.get_time(), BrainId{id}, message);
    }
    cluster.run_for(100ms);
  }
}

int count_status_brains(TestCluster& cluster) {
  proto::LedgerRequest request;
  request.set_site_id(TestCluster::kSiteId.value);
  request.mutable_get_site_status();
  return cluster.call_ledger(0, request).site_status().brains_size();
}

// The sanitizers' allocators report no bytes, so only the other builds check the memory.
TEST(JoiningTest, MemoryAndStatusDoNotGrowOverTenThousandJoins) {
  constexpr std::uint32_t kJoinCount = 10'000;
  constexpr std::uint32_t kWarmupCount = 7'000;  // Fills the leader's history of 600 samples.
  TestCluster cluster({.brain_count = 3});
  cluster.bootstrap_disks();
  cluster.start_brains();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_converged(); }));
  join_brains(cluster, 100, kWarmupCount);
  const int brain_count = count_status_brains(cluster);
  ASSERT_GT(brain_count, 3);
  const std::size_t allocated_bytes = mallinfo2().uordblks;

  join_brains(cluster, 100 + kWarmupCount, kJoinCount);
  EXPECT_LE(count_status_brains(cluster), brain_count);
  // The smallest allocation has 32 bytes.
  EXPECT_LT(mallinfo2().uordblks, allocated_bytes + 8 * kJoinCount);
  cluster.run_for(2s);
  EXPECT_EQ(count_status_brains(cluster), 3);
}

}  // namespace
}  // namespace fleetbrain

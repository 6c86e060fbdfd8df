// Each test states the desired behaviour, and expects that assertion to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "ledger/replica/admission_queue.h"
#include "ledger/replica/test_cluster.h"

namespace fleetbrain {
namespace {

// See journal/open/limit_snapshot_transfer_restarts.md.
TEST(ReplicaKnownIssueTest, SnapshotTransferStartsAgainAfterARestart) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, 4, "a", 1);
  const std::uint32_t follower = (*cluster.find_leader() + 1) % 3;
  cluster.kill_brain(follower);
  submit_tasks(cluster, 4, "b", 300);
  std::vector<std::string> begin_keys;
  cluster.observe_message = [&](BrainId, const proto::PeerMessage& message) {
    for (const proto::PeerItem& item : message.items()) {
      if (item.has_snapshot_request()) {
        begin_keys.push_back(item.snapshot_request().begin_key());
      }
    }
  };
  cluster.start_brain(follower);
  ASSERT_TRUE(cluster.run_until([&] { return begin_keys.size() >= 10; }));
  ASSERT_NE(begin_keys.back(), "");
  cluster.kill_brain(follower);
  begin_keys.clear();
  cluster.start_brain(follower);
  ASSERT_TRUE(cluster.run_until([&] { return !begin_keys.empty(); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(begin_keys.front(), "") << "first key", "first key");
}

// See journal/open/limit_shared_request_window.md.
TEST(ReplicaKnownIssueTest, BacklogOfOneClientRefusesAnotherClientsRead) {
  proto::LedgerRequest large_read;
  large_read.mutable_read_picks()->set_limit(10'000);
  AdmissionQueue queue;
  LedgerCallback running_callback = [](BrainTime, const proto::LedgerResponse&) {};
  ASSERT_TRUE(queue.try_admit({}, large_read, running_callback));
  // The last of these reads is another client's only one. Each read takes 100 ms.
  constexpr int kBacklogCount = 30;
  std::vector<proto::LedgerResponse::Status> statuses;
  for (int index = 0; index <= kBacklogCount; ++index) {
    queue.enqueue_request(
        large_read,
        [&, index](BrainTime, const proto::LedgerResponse& response) {
          if (index == kBacklogCount) {
            statuses.push_back(response.status());
          }
        },
        BrainTime{1500ms},
        [&](BrainTime, const proto::LedgerRequest&, LedgerCallback callback) {
          running_callback = std::move(callback);
        });
  }
  for (BrainTime now; statuses.empty() && now < BrainTime{10s}; now += 10ms) {
    if (now.time_since_epoch() % 100ms == 0s && running_callback) {
      std::exchange(running_callback, nullptr)(now, {});
    }
    queue.handle_timeout(now);
  }
  ASSERT_EQ(statuses.size(), 1);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_NE(statuses[0], proto::LedgerResponse::STATUS_OVERLOADED) << "refused", "refused");
}

}  // namespace
}  // namespace fleetbrain

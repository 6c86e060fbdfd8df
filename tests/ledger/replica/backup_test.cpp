#include <gtest/gtest.h>

#include "ledger/replica/test_cluster.h"

namespace fleetbrain {
namespace {

TEST(BackupTest, LeaderWithoutAQuorumDoesNotServeTheDefaultSnapshot) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, 3, "before-", 3);
  const std::uint32_t old_leader_index = cluster.find_leader().value();
  cluster.isolated_indices = {old_leader_index};

  proto::LedgerRequest request;
  request.mutable_admin_request()->mutable_read_snapshot()->set_transfer_id(1);
  std::optional<proto::LedgerResponse> result;
  cluster.submit_request(old_leader_index, request, 20s,
                         [&](proto::LedgerResponse response) { result = std::move(response); });
  submit_tasks(cluster, 3, "after-", 3);
  const std::uint64_t confirmed_index =
      cluster.get_status(cluster.find_leader().value()).commit_index;
  ASSERT_FALSE(result);

  // A request that names the replica needs no quorum.
  request.mutable_admin_request()->set_brain_id(old_leader_index);
  request.mutable_admin_request()->mutable_read_snapshot()->set_transfer_id(2);
  EXPECT_TRUE(cluster.call_ledger(old_leader_index, request).admin_reply().has_snapshot_chunk());

  cluster.isolated_indices.clear();
  ASSERT_TRUE(cluster.run_until([&] { return result.has_value(); }));
  EXPECT_GE(result.value().admin_reply().snapshot_chunk().metadata().position().index(),
            confirmed_index);
}

}  // namespace
}  // namespace fleetbrain

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "ledger/numbering/generation.h"
#include "ledger/replica/offline.h"
#include "ledger/replica/replica_store.h"
#include "ledger/replica/test_cluster.h"

namespace fleetbrain {
namespace {

TEST(OldReplicaTest, ElectsNoLeaderWhileARestoredLedgerIsReachable) {
  TestCluster cluster({.brain_count = 6, .ledger = {}});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, 5, "old-", 3);
  proto::LedgerRequest request;
  request.mutable_admin_request()->mutable_read_snapshot()->set_transfer_id(1);
  const proto::SnapshotChunk backup =
      cluster.call_ledger(5, request).admin_reply().snapshot_chunk();
  for (const std::uint32_t index : {0, 1, 2, 3}) {
    cluster.kill_brain(index);
  }
  std::vector<BrainId>& replicas = cluster.get_config()->sites.front().replicas;
  const std::vector<BrainId> old_replicas = std::exchange(replicas, {BrainId{3}});
  ASSERT_TRUE(restore_replica(cluster.get_disk(3), cluster.get_site(), /*generation=*/5000,
                              [&]() -> Result<proto::SnapshotChunk> { return backup; }));
  cluster.start_brain(3);
  cluster.run_for(20'100ms);  // Between two announcements.
  ASSERT_EQ(cluster.find_leader(), 3);

  replicas = old_replicas;
  for (const std::uint32_t index : {0, 1, 2}) {
    cluster.start_brain(index);
  }
  EXPECT_FALSE(cluster.run_until(
      [&] {
        return std::ranges::any_of(old_replicas, [&](BrainId brain_id) {
          return cluster.get_status(brain_id.value).role == ReplicaRole::kLeader;
        });
      },
      5s));
  expect_tasks(cluster, 3, "old-", 3);
}

TEST(OldReplicaTest, ARestartWaitsOnlyForSilentBrainsAndNotForLong) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, 3, "task-", 3);
  for (const bool has_silent_brain : {false, true}) {
    if (has_silent_brain) {
      cluster.kill_brain(4);
    }
    for (const std::uint32_t index : {0, 1, 2}) {
      cluster.kill_brain(index);
      cluster.start_brain(index);
    }
    cluster.run_for(400ms);
    EXPECT_EQ(cluster.find_leader().has_value(), !has_silent_brain);
    cluster.run_for(400ms);
    EXPECT_TRUE(cluster.find_leader());
  }
}

TEST(OldReplicaTest, EachReinstatementStartsOneGeneration) {
  TestCluster cluster({.brain_count = 3});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, 0, "task-", 3);
  const auto kill_brains = [&] {
    for (const std::uint32_t index : {0, 1, 2}) {
      cluster.kill_brain(index);
    }
  };
  const auto count_generations_after_start = [&] {
    cluster.start_brains();
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.is_converged());
    return std::ranges::count_if(cluster.warnings, [](const std::string& line) {
      return line.find("starting generation") != std::string::npos;
    });
  };
  for (int count = 1; count <= 2; ++count) {
    kill_brains();
    ReplicaStore(cluster.get_disk(2).open_store(TestCluster::kSiteId), cluster.get_site())
        .mark_reinstated();
    const std::function<void()> restore_marked_disk = cluster.save_disk(2);
    EXPECT_EQ(count_generations_after_start(), count);
    kill_brains();
    restore_marked_disk();
    EXPECT_EQ(count_generations_after_start(), count);
  }
}

TEST(OldReplicaTest, ALeaderStartsNoGenerationUntilItCanReadTheRecords) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, 3, "task-", 3);
  cluster.run_for(1s);
  cluster.kill_brain(0);
  cluster.kill_brain(1);
  cluster.run_for(3s);
  cluster.has_unreadable_records = true;
  proto::LedgerRequest request;
  request.mutable_admin_request()->set_brain_id(2);
  request.mutable_admin_request()->mutable_force_recovery();
  ASSERT_EQ(cluster.call_ledger(2, request).status(), proto::LedgerResponse::STATUS_OK);
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.find_leader());
  EXPECT_EQ(cluster.warnings.back(), "cannot start a generation: cannot list the records");
  cluster.has_unreadable_records = false;
  expect_tasks(cluster, 2, "task-", 3);
}

TEST(OldReplicaTest, RefusesARobotOfALaterGenerationUnlessItsQuorumHasOutlastedThat) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  cluster.run_for(20s);
  proto::LedgerRequest request;
  proto::BootRequest& boot = *request.mutable_robot_call()->mutable_boot_request();
  boot.set_nonce(std::string(16, 'n'));
  ASSERT_TRUE(cluster.call_ledger(3, request).boot_reply().accepted());
  boot.mutable_known_membership()->set_group_id(cluster.get_site().group_id);
  boot.mutable_known_membership()->set_generation(10);
  EXPECT_EQ(cluster.call_ledger(3, request).status(), proto::LedgerResponse::STATUS_OK);
  for (const std::uint32_t index : {0, 1, 2}) {
    cluster.kill_brain(index);
    cluster.start_brain(index);
  }
  cluster.run_for(1s);
  EXPECT_EQ(cluster.call_ledger(3, request).error_message(),
            "robot=0 has seen generation=10, which has replaced this ledger's history");
  boot.clear_known_membership();
  EXPECT_EQ(cluster.call_ledger(3, request).status(), proto::LedgerResponse::STATUS_OK);
}

TEST(OldReplicaTest, AcceptsARobotThatItHasServedSinceALaterGeneration) {
  TestCluster cluster({});
  cluster.run_for(20s);
  cluster.bootstrap_disks();
  cluster.start_brains();
  proto::LedgerRequest request;
  const auto send_request = [&] { return cluster.call_ledger(3, request).status(); };
  proto::BootRequest& boot = *request.mutable_robot_call()->mutable_boot_request();
  boot.set_nonce(std::string(16, 'n'));
  ASSERT_EQ(send_request(), proto::LedgerResponse::STATUS_OK);
  boot.set_journal_boot_count(1);
  cluster.run_for(20s);
  for (const std::uint32_t index : {0, 1, 2}) {
    cluster.kill_brain(index);
    cluster.start_brain(index);
  }
  cluster.run_for(1s);

  boot.mutable_known_membership()->set_group_id(cluster.get_site().group_id);
  boot.mutable_known_membership()->set_generation(30);  // Later than the boot.
  EXPECT_EQ(send_request(), proto::LedgerResponse::STATUS_CONFLICT);
  boot.mutable_known_membership()->set_generation(10);
  EXPECT_EQ(send_request(), proto::LedgerResponse::STATUS_OK);
  boot.set_journal_boot_count(10);  // Issued by generation 10.
  EXPECT_EQ(send_request(), proto::LedgerResponse::STATUS_CONFLICT);

  const proto::LedgerMembership membership = boot.known_membership();
  proto::SyncRequest& sync = *request.mutable_robot_call()->mutable_sync_request();
  sync.set_sync_id((std::uint64_t{1} << 32) + 1);
  *sync.mutable_known_membership() = membership;
  EXPECT_EQ(send_request(), proto::LedgerResponse::STATUS_CONFLICT);
  sync.set_saved_generation(10);
  EXPECT_EQ(send_request(), proto::LedgerResponse::STATUS_CONFLICT);
  sync.set_saved_generation(0);
  EXPECT_EQ(send_request(), proto::LedgerResponse::STATUS_OK);
}

proto::LedgerResponse boot_from_generation(TestCluster& cluster, std::uint32_t generation) {
  proto::LedgerRequest request;
  proto::BootRequest& boot = *request.mutable_robot_call()->mutable_boot_request();
  boot.set_nonce(std::string(16, 'n'));
  boot.mutable_known_membership()->set_group_id(cluster.get_site().group_id);
  boot.mutable_known_membership()->set_generation(generation);
  return cluster.call_ledger(3, request);
}

TEST(OldReplicaTest, RefusesARobotOfAGenerationFromAFastClock) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  ASSERT_TRUE(boot_from_generation(cluster, 0).boot_reply().accepted());
  for (const std::uint32_t index : {0, 1, 2}) {
    cluster.kill_brain(index);
    cluster.start_brain(index);
  }
  for (const Duration delay : {1s, 60s}) {  // The second passes the generation's time.
    cluster.run_for(delay);
    EXPECT_EQ(boot_from_generation(cluster, 30).status(), proto::LedgerResponse::STATUS_CONFLICT);
  }
}

// See journal/bugs/0.4.0/bug_discarded_generation_locks_out_arm.md.
TEST(OldReplicaKnownIssueTest, ColdStartRefusesAServedRobotWhoseJournalHasNoSavedOutcome) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  cluster.run_for(20s);
  ASSERT_TRUE(boot_from_generation(cluster, 0).boot_reply().accepted());
  proto::LedgerRequest request;
  proto::SyncRequest& sync = *request.mutable_robot_call()->mutable_sync_request();
  sync.set_sync_id((std::uint64_t{1} << 32) + 1);
  sync.mutable_known_membership()->set_group_id(cluster.get_site().group_id);
  sync.mutable_known_membership()->set_generation(10);
  ASSERT_EQ(cluster.call_ledger(3, request).status(), proto::LedgerResponse::STATUS_OK);
  for (const std::uint32_t index : {0, 1, 2}) {
    cluster.kill_brain(index);
    cluster.start_brain(index);
  }
  cluster.run_for(1s);
  const std::string error_message = cluster.call_ledger(3, request).error_message();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_message, ""), "has replaced this ledger's history");
}

TEST(OldReplicaTest, AcceptsARobotOfAGenerationThatWasForcedBesideItsQuorum) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, 3, "task-", 3);
  cluster.isolated_indices = {2};
  cluster.run_for(3s);
  proto::LedgerRequest request;
  request.mutable_admin_request()->set_brain_id(2);
  request.mutable_admin_request()->mutable_force_recovery();
  ASSERT_EQ(cluster.call_ledger(2, request).status(), proto::LedgerResponse::STATUS_OK);
  cluster.run_for(10s);
  const std::uint32_t generation = kTermSeries.get_generation(cluster.get_status(2).term);
  ASSERT_GT(generation, 0);
  cluster.isolated_indices.clear();
  cluster.run_for(10s);
  EXPECT_TRUE(boot_from_generation(cluster, generation).boot_reply().accepted());
}

}  // namespace
}  // namespace fleetbrain

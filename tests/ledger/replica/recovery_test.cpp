#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ledger/replica/offline.h"
#include "ledger/replica/test_cluster.h"

namespace fleetbrain {
namespace {

using Response = proto::LedgerResponse;
using testing::HasSubstr;

constexpr std::uint32_t kClient = 4;

class RecoveryTest : public testing::TestWithParam<DiskKind> {
 protected:
  void SetUp() override {
    cluster.bootstrap_disks();
    cluster.start_brains();
    submit_tasks(cluster, kClient, "a", 5);
    ASSERT_TRUE(wait_for_convergence());
    leader = *cluster.find_leader();
    follower = (leader + 1) % 3;
  }

  bool wait_for_convergence() {
    return cluster.run_until([&] { return cluster.is_converged(); });
  }

  // Hands leadership around until brain `index` has it, so that reads show that brain's state.
  void make_leader(std::uint32_t index) {
    for (int round = 0; round < 30; ++round) {
      ASSERT_TRUE(wait_for_convergence());
      const std::uint32_t old_leader = *cluster.find_leader();
      if (old_leader == index) {
        return;
      }
      cluster.kill_brain(old_leader);
      ASSERT_TRUE(wait_for_convergence());
      cluster.start_brain(old_leader);
    }
    FAIL() << "brain " << index << " was never elected";
  }

  // Restarts the follower after `damage_disk` and 30 further tasks, which exceed the log.
  void check_follower_rebuild(const std::function<void()>& damage_disk) {
    cluster.kill_brain(follower);
    damage_disk();
    cluster.run_for(5s);
    submit_tasks(cluster, kClient, "b", 30);
    cluster.start_brain(follower);
    EXPECT_FALSE(cluster.get_node(follower).get_status().is_ready);
    ASSERT_TRUE(wait_for_convergence());
    EXPECT_EQ(cluster.get_node(follower).get_status().counters.installed_snapshot_count, 1);
    make_leader(follower);
    expect_tasks(cluster, kClient, "a", 5);
    expect_tasks(cluster, kClient, "b", 30);
  }

  TestCluster cluster{{.disk_kind = GetParam()}};
  std::uint32_t leader = 0;
  std::uint32_t follower = 0;
};

INSTANTIATE_TEST_SUITE_P(Disks, RecoveryTest,
                         testing::Values(DiskKind::kMemory, DiskKind::kRocksdb),
                         [](const auto& parameter) {
                           return parameter.param == DiskKind::kMemory ? "memory" : "rocksdb";
                         });

TEST_P(RecoveryTest, FullPowerCutRecoversByItself) {
  submit_tasks(cluster, kClient, "b", 30);
  for (std::uint32_t index = 0; index < 5; ++index) {
    cluster.kill_brain(index);
  }
  cluster.start_brains();
  expect_tasks(cluster, kClient, "a", 5);
  expect_tasks(cluster, kClient, "b", 30);
}

TEST_P(RecoveryTest, LaggingDiskIsRebuiltFromSnapshot) {
  check_follower_rebuild([] {});
}

TEST_P(RecoveryTest, EmptyDiskIsRebuiltFromSnapshot) {
  check_follower_rebuild([&] { cluster.erase_disk(follower); });
}

TEST_P(RecoveryTest, CorruptDiskIsMovedAsideAndRebuilt) {
  check_follower_rebuild([&] { cluster.corrupt_disk(follower); });
  EXPECT_EQ(std::filesystem::exists(cluster.get_data_directory(follower) / "site-1.quarantined-1"),
            GetParam() == DiskKind::kRocksdb);
}

// The leader and one follower hold the tasks; the leader dies and that follower loses them.
TEST_P(RecoveryTest, OldDiskDoesNotVoteBeforeItCatchesUp) {
  cluster.kill_brain(follower);
  const auto restore_old_disk = cluster.save_disk(follower);
  cluster.start_brain(follower);
  ASSERT_TRUE(wait_for_convergence());
  cluster.isolated_indices = {(leader + 2) % 3};
  submit_tasks(cluster, kClient, "b", 5);
  cluster.kill_brain(leader);
  cluster.kill_brain(follower);
  restore_old_disk();
  cluster.start_brain(follower);
  cluster.isolated_indices.clear();
  EXPECT_EQ(cluster.call_ledger(kClient, make_get_request("b0")).status(),
            Response::STATUS_UNAVAILABLE);
  EXPECT_EQ(cluster.get_status(follower).role, ReplicaRole::kRecovering);
  EXPECT_NE(cluster.get_status(follower).detail, "");
  cluster.start_brain(leader);
  expect_tasks(cluster, kClient, "b", 5);
}

TEST_P(RecoveryTest, InterruptedSnapshotTransferLeavesNoRecord) {
  cluster.kill_brain(follower);
  cluster.erase_disk(follower);
  submit_tasks(cluster, kClient, "b", 30);
  cluster.start_brain(follower);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_status(follower).detail.starts_with("copying a snapshot"); }));
  cluster.run_for(2ms);
  ASSERT_EQ(cluster.get_status(follower).applied_index, 0);
  cluster.kill_brain(follower);
  cluster.start_brain(follower);
  make_leader(follower);
  expect_tasks(cluster, kClient, "b", 30);
}

TEST_P(RecoveryTest, EmptyDisksNeverBootstrap) {
  for (std::uint32_t index = 0; index < 3; ++index) {
    cluster.kill_brain(index);
    cluster.erase_disk(index);
  }
  cluster.start_brains();
  EXPECT_EQ(cluster.call_ledger(kClient, make_submit_request("b0"), 10s).status(),
            Response::STATUS_UNAVAILABLE);
  EXPECT_EQ(cluster.find_leader(), std::nullopt);
}

TEST_P(RecoveryTest, SecondBootstrapIsRefused) {
  cluster.kill_brain(follower);
  const Result<> result = bootstrap_replica(cluster.get_disk(follower), cluster.get_site());
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("already holds a replica of site north"));
}

TEST_P(RecoveryTest, StoreOfAnotherGroupIsLeftUntouched) {
  cluster.kill_brain(follower);
  ++cluster.get_config()->sites.front().group_id;
  cluster.start_brain(follower);
  EXPECT_EQ(cluster.get_status(follower).role, ReplicaRole::kStopped);
  EXPECT_THAT(cluster.get_status(follower).detail, HasSubstr("group_id=0000000000001234"));
  cluster.kill_brain(follower);
  --cluster.get_config()->sites.front().group_id;
  cluster.start_brain(follower);
  EXPECT_GT(cluster.get_status(follower).last_index, 5);
}

TEST(SnapshotTransferTest, CopiesManyChunksOverALossyLinkWithinTwoSeconds) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, kClient, "a", 1);
  const std::uint32_t follower = (*cluster.find_leader() + 1) % 3;
  cluster.kill_brain(follower);
  submit_tasks(cluster, kClient, "b", 300);
  cluster.loss_probability = 0.3;
  cluster.start_brain(follower);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_converged(); }, 2s));
  cluster.loss_probability = 0;
  expect_tasks(cluster, follower, "b", 300);
}

TEST(FullDiskTest, LeaderStopsAndRejoinsOnceThereIsSpace) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, kClient, "a", 3);
  const std::uint32_t leader = *cluster.find_leader();
  cluster.get_memory_disk(leader).set_conditions({.is_full = true});
  submit_tasks(cluster, leader, "b", 3);
  EXPECT_EQ(cluster.get_status(leader).role, ReplicaRole::kStopped);
  EXPECT_THAT(cluster.get_status(leader).detail, HasSubstr("no space"));
  cluster.get_memory_disk(leader).set_conditions({});
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_converged(); }, 300ms));
}

TEST(FullDiskTest, ALastingFailureIsRetriedOnceASecond) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, kClient, "a", 1);
  cluster.get_memory_disk(0).set_conditions({.is_full = true});
  submit_tasks(cluster, kClient, "b", 1);
  const auto count_failures = [&] {
    return cluster.get_node(0).get_status().counters.storage_failure_count;
  };
  cluster.run_for(30s);
  const std::uint64_t failure_count = count_failures();
  cluster.run_for(10s);
  EXPECT_THAT(count_failures() - failure_count, testing::AnyOf(9, 10));
}

// Damages at most one disk between two convergences, which the promises allow.
void apply_random_fault(TestCluster& cluster, Random& random, bool may_damage_disk) {
  const auto index = static_cast<std::uint32_t>(random.draw_index(3));
  cluster.isolated_indices.clear();
  if (!cluster.is_running(index)) {
    cluster.start_brain(index);
  } else if (random.draw_bernoulli(0.4)) {
    cluster.isolated_indices.insert(index);
  } else {
    cluster.kill_brain(index);
    if (may_damage_disk) {
      random.draw_bernoulli(0.5) ? cluster.erase_disk(index) : cluster.corrupt_disk(index);
    }
  }
}

TEST(RandomFaultTest, AcknowledgedTasksSurvive) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<std::string> saved_ids;
    TestCluster cluster({.seed = seed});
    cluster.bootstrap_disks();
    cluster.start_brains();
    cluster.loss_probability = 0.03;
    for (int step = 0; step < 300; ++step) {
      if (step % 10 == 9) {
        apply_random_fault(cluster, random,
                           cluster.is_converged() && cluster.is_running(0) &&
                               cluster.is_running(1) && cluster.is_running(2));
      }
      const std::string task_id = "t" + std::to_string(step);
      cluster.submit_request(kClient, make_submit_request(task_id), 2s,
                             [&, task_id](const Response& response) {
                               if (response.status() == Response::STATUS_OK) {
                                 saved_ids.push_back(task_id);
                               }
                             });
      cluster.run_for(random.draw_duration(0ms, 100ms));
    }
    cluster.isolated_indices.clear();
    cluster.start_brains();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_converged(); }, 60s));
    cluster.run_for(2s);
    EXPECT_EQ(cluster.get_node(kClient).get_status().pending_request_count, 0);
    ASSERT_FALSE(saved_ids.empty());
    for (const std::string& task_id : saved_ids) {
      ASSERT_EQ(cluster.call_ledger(3, make_get_request(task_id), 30s).task().id(), task_id);
    }
  }
}

}  // namespace
}  // namespace fleetbrain

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ledger/replica/health_monitor.h"
#include "ledger/replica/test_cluster.h"

namespace fleetbrain {
namespace {

class ReplicaHealthTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.bootstrap_disks();
    cluster.start_brains();
    submit_tasks(cluster, 0, "a", 2);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_converged(); }));
    leader = *cluster.find_leader();
    follower = (leader + 1) % 3;
  }

  void set_sync_latency(std::uint32_t index, Duration latency) {
    cluster.get_memory_disk(index).set_conditions({latency, latency});
  }

  void expect_constant_health(std::uint32_t index, bool is_healthy) {
    EXPECT_FALSE(cluster.run_until(
        [&] { return cluster.get_node(index).get_status().is_ready != is_healthy; }, 10s))
        << cluster.get_status(index).detail;
  }

  TestCluster cluster{{.ledger = {.idle_sync_interval = 1s}}};
  std::uint32_t leader = 0;
  std::uint32_t follower = 0;
};

TEST_F(ReplicaHealthTest, IdleReplicasStayHealthy) {
  expect_constant_health(leader, true);
  expect_constant_health(follower, true);
}

TEST_F(ReplicaHealthTest, IdleFollowerIsUnhealthyWhileItsSyncsAreLate) {
  set_sync_latency(follower, 4s);
  cluster.run_for(5s);
  expect_constant_health(follower, false);
  EXPECT_THAT(cluster.get_status(follower).detail, testing::HasSubstr("a sync of the disk"));
  expect_constant_health(leader, true);
  set_sync_latency(follower, 1ms);
  cluster.run_for(6s);
  expect_constant_health(follower, true);
}

TEST_F(ReplicaHealthTest, FollowerIsUnhealthyIfTwoSyncsExceedTheTimeoutOfAWrite) {
  set_sync_latency(follower, 1400ms);
  expect_constant_health(follower, true);
  set_sync_latency(follower, 1600ms);
  cluster.run_for(5s);
  expect_constant_health(follower, false);
}

TEST_F(ReplicaHealthTest, LeaderIsUnhealthyWhileNoMajoritySyncs) {
  set_sync_latency(follower, 60s);
  set_sync_latency((leader + 2) % 3, 60s);
  cluster.call_ledger(leader, make_submit_request("b"));
  expect_constant_health(leader, false);
  EXPECT_THAT(cluster.get_status(leader).detail, testing::HasSubstr("for a majority"));
}

TEST_F(ReplicaHealthTest, FollowerIsUnhealthyWhileItsRepliesAreLost) {
  cluster.muted_indices = {follower};
  cluster.run_for(4s);
  expect_constant_health(follower, false);
  EXPECT_THAT(cluster.get_status(follower).detail, testing::HasSubstr("no reply has reached"));
  cluster.muted_indices.clear();
  cluster.run_for(1s);
  expect_constant_health(follower, true);
}

TEST_F(ReplicaHealthTest, FollowerIsUnhealthyWhileItsRoundTripExceedsTheTimeoutOfAWrite) {
  cluster.compute_delay = [this](BrainId sender_id, BrainId /*receiver_id*/, std::size_t) {
    return sender_id.value == follower ? Duration{4s} : 1ms;
  };
  cluster.run_for(6s);
  expect_constant_health(follower, false);
  EXPECT_THAT(cluster.get_status(follower).detail, testing::HasSubstr("the round trip"));
  cluster.compute_delay = nullptr;
  cluster.run_for(6s);
  expect_constant_health(follower, true);
}

TEST(HealthMonitorTest, JudgesALagByItsDurationAndNotByItsEntryCount) {
  for (const std::uint64_t lag_ms : {2'900, 3'200}) {
    HealthMonitor monitor;
    for (std::uint64_t time_ms = 0; time_ms < 20'000; time_ms += 10) {
      const BrainTime now{std::chrono::milliseconds(time_ms)};
      monitor.record_progress(now, {time_ms * 1000, (time_ms + lag_ms) * 1000});
      ASSERT_EQ(monitor.describe_problem(now, /*is_leader=*/false).empty(),
                std::min(time_ms, lag_ms) <= 3'000)
          << "time_ms=" << time_ms << " lag_ms=" << lag_ms;
    }
  }
}

}  // namespace
}  // namespace fleetbrain

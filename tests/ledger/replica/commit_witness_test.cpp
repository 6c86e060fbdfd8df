#include <gmock/gmock.h>

#include "ledger/replica/test_cluster.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kWitness = 4;  // It has no replica.

class CommitWitnessTest : public testing::Test {
 protected:
  // Saves the disks, and then confirms more tasks in the same term.
  void SetUp() override {
    cluster.bootstrap_disks();
    cluster.start_brains();
    submit_tasks(cluster, kWitness, "old-", 2);
    for (const std::uint32_t index : {0, 1, 2}) {
      rollbacks.push_back(cluster.save_disk(index));
    }
    submit_tasks(cluster, kWitness, "new-", 2);
    for (const std::uint32_t index : {0, 1, 2}) {
      cluster.kill_brain(index);
    }
  }

  TestCluster cluster{{}};
  std::vector<std::function<void()>> rollbacks;
};

TEST_F(CommitWitnessTest, DisksFromEarlierInTheSameTermWaitForAForcedRecovery) {
  for (const std::uint32_t index : {0, 1, 2}) {
    rollbacks[index]();
    cluster.start_brain(index);
  }
  ASSERT_FALSE(cluster.run_until([&] { return cluster.find_leader().has_value(); }, 5s));
  EXPECT_THAT(cluster.get_status(0).detail, testing::HasSubstr("brain 4 has known a commit"));
  proto::LedgerRequest request;
  request.mutable_admin_request()->set_brain_id(0);
  request.mutable_admin_request()->mutable_force_recovery();
  ASSERT_EQ(cluster.call_ledger(0, request).status(), proto::LedgerResponse::STATUS_OK);
  cluster.run_for(10s);
  expect_tasks(cluster, kWitness, "old-", 2);
}

TEST_F(CommitWitnessTest, OneCurrentDiskRestartsTheSite) {
  for (const std::uint32_t index : {0, 1}) {
    rollbacks[index]();
    cluster.start_brain(index);
  }
  cluster.run_for(2s);
  EXPECT_THAT(cluster.get_status(0).detail, testing::HasSubstr("no answer from members [2]"));
  cluster.start_brain(2);
  expect_tasks(cluster, kWitness, "new-", 1);
}

}  // namespace
}  // namespace fleetbrain

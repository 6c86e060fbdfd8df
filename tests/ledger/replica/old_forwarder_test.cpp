// Requests that a brain of an earlier release forwards to a leader of this one.

#include <gmock/gmock.h>

#include "ledger/replica/test_cluster.h"
#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

using Response = proto::LedgerResponse;

constexpr std::uint32_t kOldBrain = 4;

class OldForwarderTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    cluster.get_config()->tasks.max_queued_tasks = 1;
    cluster.bootstrap_disks();
    cluster.start_brain(kOldBrain, GetParam());
    cluster.start_brains();
    submit_tasks(cluster, kOldBrain, "a", 1);
  }

  TestCluster cluster{{}};
};

TEST_P(OldForwarderTest, LeaderRefusesEveryWriteThatIsNotRepeatable) {
  std::vector<proto::LedgerRequest> requests(5);
  requests[0].mutable_cancel_task()->set_id("a0");
  requests[1].mutable_set_task_priority()->set_id("a0");
  requests[2].mutable_cancel_group();
  requests[3].mutable_set_robot_access();
  requests[4].mutable_admin_request()->mutable_change_members()->add_members(0);
  for (const proto::LedgerRequest& request : requests) {
    const Response response = cluster.call_ledger(kOldBrain, request);
    EXPECT_EQ(response.status(), Response::STATUS_OUTDATED_FORWARDER);
    EXPECT_THAT(response.error_message(), testing::HasSubstr("brain 4 runs an earlier release"));
  }
  const Response response = cluster.call_ledger(kOldBrain, make_get_request("a0"));
  ASSERT_TRUE(is_ok(response));
  EXPECT_EQ(response.task().state(), proto::TASK_STATE_QUEUED);
  EXPECT_EQ(cluster.get_status(0).target_members.size(), 3);
}

TEST_P(OldForwarderTest, RefusedSubmissionHasAnUnknownOutcome) {
  EXPECT_EQ(cluster.call_ledger(kOldBrain, make_submit_request("b")).status(),
            Response::STATUS_UNAVAILABLE);
}

INSTANTIATE_TEST_SUITE_P(Releases, OldForwarderTest,
                         testing::Values(kLedgerVersion1, kLedgerVersion2, kLedgerVersion3));

}  // namespace
}  // namespace fleetbrain

#include <gmock/gmock.h>

#include "ledger/replica/test_cluster.h"

namespace fleetbrain {
namespace {

TEST(AdminRequestTest, ADeclarationDoesNotApplyToALaterStart) {
  TestCluster cluster({});
  cluster.bootstrap_disks();
  const auto declare_lost = [&](std::uint32_t index, bool restarts_in_between) {
    proto::LedgerRequest request;
    request.set_site_id(TestCluster::kSiteId.value);
    proto::AdminRequest& admin = *request.mutable_admin_request();
    admin.set_brain_id(index);
    admin.mutable_get_status();
    admin.add_expected_start_ids(
        cluster.call_ledger(index, request).admin_reply().report().start_id());
    if (restarts_in_between) {
      cluster.kill_brain(index);
      cluster.start_brain(index);
    }
    admin.mutable_declare_lost()->add_members(2);
    return cluster.call_ledger(index, request).error_message();
  };
  for (const std::uint32_t index : {0, 1}) {
    cluster.start_brain(index);
    EXPECT_THAT(declare_lost(index, true), testing::HasSubstr("restarted"));
  }
  const auto has_leader = [&] { return cluster.find_leader().has_value(); };
  EXPECT_FALSE(cluster.run_until(has_leader, 3s));
  for (const std::uint32_t index : {0, 1}) {
    EXPECT_EQ(declare_lost(index, false), "");
  }
  EXPECT_TRUE(cluster.run_until(has_leader, 3s));
}

}  // namespace
}  // namespace fleetbrain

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

// Brain 3 is down, so a change that adds it stays in progress.
class MemberChangeTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.bootstrap_disks();
    cluster.start_brains();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_converged(); }));
    cluster.kill_brain(3);
  }

  proto::ReplicaReport read_report() {
    proto::LedgerRequest request;
    request.mutable_admin_request()->mutable_get_status();
    return cluster.call_ledger(4, request).admin_reply().report();
  }

  proto::LedgerRequest make_change_request(const std::vector<std::uint32_t>& member_ids) {
    const proto::ReplicaReport report = read_report();
    proto::LedgerRequest request;
    auto& change = *request.mutable_admin_request()->mutable_change_members();
    change.mutable_members()->Add(member_ids.begin(), member_ids.end());
    *change.mutable_expected_target_members() = report.target_members();
    change.set_expected_voter_change_count(report.voter_change_count());
    change.set_expected_term(report.term());
    change.set_expected_change_request_count(report.change_request_count());
    return request;
  }

  proto::LedgerResponse::Status send_request(const proto::LedgerRequest& request) {
    return cluster.call_ledger(4, request).status();
  }

  TestCluster cluster{{}};
};

TEST_F(MemberChangeTest, ADuplicateDoesNotRestartACancelledChange) {
  const proto::LedgerRequest request = make_change_request({0, 1, 2, 3});
  ASSERT_EQ(send_request(request), proto::LedgerResponse::STATUS_OK);
  EXPECT_EQ(send_request(request), proto::LedgerResponse::STATUS_OK);
  ASSERT_EQ(send_request(make_change_request({0, 1, 2})), proto::LedgerResponse::STATUS_OK);
  EXPECT_EQ(send_request(request), proto::LedgerResponse::STATUS_CONFLICT);
  EXPECT_THAT(read_report().target_members(), testing::ElementsAre(0, 1, 2));
}

TEST_F(MemberChangeTest, ARequestOfAnEarlierTermStartsNoChange) {
  const proto::LedgerRequest request = make_change_request({0, 1, 2, 3});
  cluster.kill_brain(read_report().brain_id());
  EXPECT_EQ(send_request(request), proto::LedgerResponse::STATUS_CONFLICT);
  EXPECT_THAT(read_report().target_members(), testing::ElementsAre(0, 1, 2));
  EXPECT_EQ(send_request(make_change_request({0, 1, 2, 3})), proto::LedgerResponse::STATUS_OK);
}

}  // namespace
}  // namespace fleetbrain

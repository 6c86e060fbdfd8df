#include <gmock/gmock.h>

#include "ledger/replica/test_cluster.h"
#include "ledger/state/responses.h"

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

TEST(AdminRequestTest, ConfirmedReleaseOutlivesItsLeaderAndEndsNoLaterQuarantine) {
  constexpr std::uint32_t kForwarder = 4;
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  cluster.run_for(3s);
  proto::LedgerRequest request;
  request.mutable_set_robot_access()->set_robot_id(1);
  ASSERT_TRUE(is_ok(cluster.call_ledger(kForwarder, request)));
  const auto report_quarantine = [&](std::uint64_t sequence) {
    proto::LedgerRequest report;
    proto::Quarantine& quarantine = *report.mutable_load_report()->add_quarantines();
    quarantine.set_robot_id(1);
    quarantine.set_sequence(sequence);
    quarantine.set_remaining_ms(100'000);
    quarantine.set_duration_ms(100'000);
    return cluster.call_ledger(kForwarder, report)
        .load_report_reply()
        .quarantines(0)
        .remaining_ms();
  };
  ASSERT_GT(report_quarantine(5), 0);
  request.mutable_release_robot()->set_robot_id(1);
  ASSERT_TRUE(is_ok(cluster.call_ledger(kForwarder, request)));
  cluster.kill_brain(cluster.find_leader().value());
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));
  // The new leader cannot know yet what a release would have to end.
  EXPECT_EQ(cluster.call_ledger(cluster.find_leader().value(), request).status(),
            proto::LedgerResponse::STATUS_OVERLOADED);
  EXPECT_EQ(report_quarantine(5), 0);
  EXPECT_GT(report_quarantine(6), 0);
}

TEST(AdminRequestTest, CopyOfARecordedReleaseKeepsALaterQuarantine) {
  constexpr std::uint32_t kForwarder = 4;
  TestCluster cluster({});
  cluster.bootstrap_disks();
  cluster.start_brains();
  submit_tasks(cluster, kForwarder, "a", 1);
  cluster.run_for(3s);  // The site reaches the newest ledger version.
  proto::LedgerRequest enrollment;
  enrollment.mutable_set_robot_access()->set_robot_id(1);
  ASSERT_TRUE(is_ok(cluster.call_ledger(kForwarder, enrollment)));
  proto::LedgerRequest record;
  record.mutable_record_action();
  record.mutable_audit_entry()->set_action("robot.release");
  record.set_write_id("first");
  ASSERT_TRUE(is_ok(cluster.call_ledger(kForwarder, record)));

  proto::LedgerRequest report;
  proto::Quarantine& quarantine = *report.mutable_load_report()->add_quarantines();
  quarantine.set_robot_id(1);
  quarantine.set_sequence(1);
  quarantine.set_remaining_ms(10'000);
  quarantine.set_duration_ms(10'000);
  ASSERT_TRUE(is_ok(cluster.call_ledger(kForwarder, report)));
  proto::LedgerRequest release;
  release.mutable_release_robot()->set_robot_id(1);
  for (const std::string write_id : {"first", "second"}) {
    release.set_write_id(write_id);
    const proto::LedgerResponse response = cluster.call_ledger(kForwarder, release);
    ASSERT_TRUE(response.has_robot());
    EXPECT_EQ(response.robot().has_quarantine(), write_id == "first");
  }
}

}  // namespace
}  // namespace fleetbrain

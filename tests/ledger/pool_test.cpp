#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

using testing::AnyOf;

// Brains 2 and 3 and robot 1 are in the pool "heavy". Robot 2 has booted before the pool existed.
class PoolTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    set_brain_pools({"", "", "heavy", "heavy"});
    robot.pool = "heavy";
    robot.labels = "cold,zone=a,";
    robot.boot_robot();
  }
  void set_brain_pools(const std::vector<std::string>& pools) {
    ClusterConfig config = *site.config;
    config.other_pools["heavy"];
    for (std::size_t index = 0; index < pools.size(); ++index) {
      config.brains[index].pool = pools[index];
    }
    site.update_config(config);
    site.advance_time(1s);
  }
  void submit_labelled_task(const std::string& id, const std::string& labels) {
    proto::LedgerRequest request = make_submit_request(id);
    request.mutable_submit_tasks()->mutable_tasks(0)->set_labels(labels);
    ASSERT_EQ(site.call_ledger(request).submit_reply().results(0).kind(),
              SubmitResult::KIND_CREATED);
  }
  proto::SiteStatus get_site_status() {
    proto::LedgerRequest request;
    request.mutable_get_site_status();
    return site.call_ledger(request).site_status();
  }
};

LedgerResponse enroll_in_pool(TestSite& site, std::uint32_t robot_id, const std::string& pool) {
  proto::LedgerRequest request;
  request.mutable_set_robot_access()->set_robot_id(robot_id);
  request.mutable_set_robot_access()->set_pool(pool);
  return site.call_ledger(request);
}

TEST_F(PoolTest, GrantsStayWithinThePoolThroughFailuresAndLeaderChanges) {
  for (int index = 0; index < 10; ++index) {
    robot.state.set_owner_unusable(index % 2 == 0);
    robot.state.set_standby_unusable(index % 3 == 0);
    robot.send_sync();
    EXPECT_THAT(get_robot(1).owner().brain_id(), AnyOf(2, 3));
    EXPECT_THAT(get_robot(1).standby().brain_id(), AnyOf(2, 3));
    if (index % 4 == 0) {
      site.crash_leader();
    }
    site.advance_time(1s);
  }
}

TEST_F(PoolTest, RobotLeavesAnOwnerThatHasRestartedInAnotherPool) {
  const std::uint32_t owner_id = get_robot(1).owner().brain_id();
  std::vector<std::string> pools = {"", "", "heavy", "heavy"};
  pools[owner_id] = "";
  set_brain_pools(pools);
  robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_REFUSED);
  robot.state.set_go_local_reason(proto::GoLocal::REASON_JOINT_MISMATCH);
  robot.send_sync();
  EXPECT_EQ(get_robot(1).owner().brain_id(), 5 - owner_id);
}

TEST_F(PoolTest, LabelledTaskReachesOnlyItsPool) {
  submit_labelled_task("heavy", "pool=heavy,");
  EXPECT_EQ(other_robot.take_task().task_id(), "");
  EXPECT_EQ(get_site_status().pools(1).queued_task_count(), 1);
  EXPECT_EQ(robot.pick_task(), "heavy");
  EXPECT_EQ(get_site_status().pools(1).queued_task_count(), 0);
  submit_labelled_task("light", "pool=default,");
  EXPECT_EQ(robot.take_task().task_id(), "");
  EXPECT_EQ(other_robot.pick_task(), "light");
}

TEST_F(PoolTest, RobotCannotClaimTheLabelOfAnotherPool) {
  EXPECT_EQ(get_robot(1).labels(), "cold,pool=heavy,zone=a,");
  other_robot.labels = "pool=heavy,";
  other_robot.boot_robot();
  EXPECT_EQ(get_robot(2).labels(), "pool=default,");
}

TEST_F(PoolTest, RobotOfAnUnknownPoolGetsNoGrantUntilThePoolExists) {
  robot.pool = "new";
  EXPECT_FALSE(robot.boot_robot().has_active_grant());
  EXPECT_TRUE(get_robot(1).is_pool_unknown());
  ClusterConfig config = *site.config;
  config.other_pools["new"];
  config.brains[1].pool = "new";
  site.update_config(config);
  site.advance_time(1s);
  EXPECT_EQ(robot.send_sync().active_grant().brain_id(), 1);
}

TEST_F(PoolTest, EnrollmentChangesThePoolOfABootedRobotOnlyAtItsNextBoot) {
  EXPECT_EQ(enroll_in_pool(site, 7, "heavy").robot().pool(), "heavy");
  const proto::RobotStatus status = enroll_in_pool(site, 2, "heavy").robot();
  EXPECT_EQ(status.pool(), "");
  EXPECT_EQ(status.enrolled_pool(), "heavy");
}

TEST_F(PoolTest, StatusSeparatesThePools) {
  robot.send_sync();
  site.advance_time(1s);
  const proto::SiteStatus status = get_site_status();
  ASSERT_EQ(status.zones_size(), 2);
  EXPECT_EQ(status.zones(1).pool(), "heavy");
  EXPECT_EQ(status.zones(1).brain_count(), 2);
  EXPECT_EQ(status.zones(1).robot_count(), 1);
  ASSERT_EQ(status.pools_size(), 2);
  EXPECT_EQ(status.pools(1).robot_counts(proto::ROBOT_MODE_CLOUD), 1);
}

TEST(PoolVersionTest, ReplicasOfAnEarlierReleaseGetNoPool) {
  TestSite site(make_site_config(), kLedgerVersion4);
  const std::size_t log_size = site.get_log_size();
  EXPECT_EQ(enroll_in_pool(site, 1, "heavy").status(), LedgerResponse::STATUS_CONFLICT);
  ScriptedRobot robot(site, 1);
  robot.pool = "heavy";
  EXPECT_EQ(site.call_ledger(robot.make_boot_request('a', 0)).status(),
            LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(site.get_log_size(), log_size);
}

}  // namespace
}  // namespace fleetbrain

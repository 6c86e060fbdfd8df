#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

class DemandTest : public RobotFixture {
 protected:
  void stop_arm() { cluster.arm_goal = cluster.ticks.back().arm_position; }

  [[nodiscard]] bool accepts_task() const {
    return cluster.find_messages(kSyncCase).back().message.sync_request().accepts_task();
  }
  void expect_no_fallback_after_newest_sync() {
    const RobotTime sync_time = cluster.find_messages(kSyncCase).back().time;
    cluster.run_for(1s);
    EXPECT_EQ(cluster.count_fallback_ticks(sync_time), 0);
  }

  // The status, the newest request and the newest sync must agree.
  void expect_activity(Activity expected) {
    cluster.run_for(5s);
    const proto::Activity expected_value =
        expected == Activity::kActive ? proto::ACTIVITY_ACTIVE : proto::ACTIVITY_IDLE;
    EXPECT_EQ(cluster.get_status().activity, expected);
    EXPECT_EQ(cluster.find_messages(kRequestCase).back().message.chunk_request().activity(),
              expected_value);
    EXPECT_EQ(cluster.find_messages(kSyncCase).back().message.sync_request().activity(),
              expected_value);
  }
};

TEST_F(DemandTest, RobotIsActiveWhileItMovesOrHoldsATask) {
  expect_activity(Activity::kActive);
  stop_arm();
  expect_activity(Activity::kIdle);
  cluster.assign_task("t1");
  expect_activity(Activity::kActive);
}

TEST_F(DemandTest, IntegratorForcesEitherActivity) {
  cluster.get_core().set_activity_mode(ActivityMode::kForceIdle);
  expect_activity(Activity::kIdle);
  stop_arm();
  cluster.get_core().set_activity_mode(ActivityMode::kForceActive);
  expect_activity(Activity::kActive);
  cluster.get_core().set_activity_mode(ActivityMode::kAutomatic);
  expect_activity(Activity::kIdle);
}

TEST_F(DemandTest, ShedRobotRegainsCloudControlBeforeItAcceptsAWaitingTask) {
  stop_arm();
  expect_activity(Activity::kIdle);
  cluster.brains[0].modify_reply = [](const proto::ChunkRequest& request, auto& reply) {
    if (request.activity() == proto::ACTIVITY_IDLE) {
      refuse_request(reply, proto::GoLocal::REASON_SHED, 400ms);
    }
  };
  ASSERT_TRUE(cluster.run_until([&] { return !accepts_task(); }));
  EXPECT_EQ(cluster.get_status().state, SessionState::kCloud);
  cluster.run_for(1s);

  cluster.modify_sync_reply = [](const auto& /*request*/, proto::SyncReply& reply) {
    reply.set_has_waiting_task(true);
  };
  ASSERT_TRUE(cluster.run_until([&] { return accepts_task(); }));
  expect_no_fallback_after_newest_sync();
}

TEST_F(DemandTest, ReadmittedRobotAcceptsATaskOnlyOnceItsFirstChunkRuns) {
  cluster.brains[0].modify_reply = [](const auto& /*request*/, auto& reply) {
    refuse_request(reply, proto::GoLocal::REASON_SHED, 400ms);
  };
  cluster.run_for(3s);
  cluster.brains[0].modify_reply = nullptr;
  ASSERT_TRUE(cluster.run_until([&] { return accepts_task(); }));
  expect_no_fallback_after_newest_sync();
}

TEST(ObservationBudgetTest, StartsAtTheMinimumSizeWhichTheNominalOneBounds) {
  RobotOptions options = make_test_options();
  options.observation_bytes = 9000;
  options.min_observation_bytes = 3000;
  EXPECT_EQ(ScriptedCluster(options).get_status().observation_budget_bytes, 3000);
  options.min_observation_bytes = 9001;
  EXPECT_EQ(validate_robot_options(options).error().message,
            "min_observation_bytes=9001, expected at most observation_bytes=9000");
}

}  // namespace
}  // namespace fleetbrain

#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

class DemandTest : public RobotFixture {
 protected:
  void stop_arm() { cluster.arm_goal = cluster.ticks.back().arm_position; }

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

TEST(ObservationBudgetTest, StartsAtTheNominalSizeWhichBoundsTheMinimum) {
  RobotOptions options = make_test_options();
  options.observation_bytes = 900;
  options.min_observation_bytes = 300;
  EXPECT_EQ(ScriptedCluster(options).get_status().observation_budget_bytes, 900);
  options.min_observation_bytes = 901;
  EXPECT_EQ(validate_robot_options(options).error().message,
            "min_observation_bytes=901, expected at most observation_bytes=900");
}

}  // namespace
}  // namespace fleetbrain

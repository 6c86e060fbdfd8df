#include "zone_harness.h"

namespace fleetbrain {
namespace {

class StallRatingTest : public ZoneHarness {
 protected:
  static constexpr BrainId kStallingId{1};

  [[nodiscard]] int count_stalled_robots() const {
    return static_cast<int>(std::ranges::count(robots, kStallingId, &RobotBrains::owner));
  }
};

TEST_F(StallRatingTest, RobotsLeaveAStallingBrainAndReturnOnceItIsSound) {
  robot_demand_hz = 3;
  run_for(10s);
  ASSERT_GT(count_stalled_robots(), 40);
  brains[kStallingId].stall_fraction = 0.03F;
  run_for(6s);
  EXPECT_EQ(count_stalled_robots(), 0);
  run_for(10s);
  EXPECT_EQ(std::ranges::count(robots, kStallingId, &RobotBrains::standby), 0);

  move_count = 0;
  for (int period = 0; period < 10; ++period) {
    brains[kStallingId].stall_fraction = period % 2 == 0 ? 0.012F : 0.03F;
    run_for(3s);
  }
  EXPECT_EQ(move_count, 0);

  brains[kStallingId].stall_fraction = 0.005F;
  run_for(20s);
  EXPECT_GT(count_stalled_robots(), 35);
}

TEST_F(StallRatingTest, StallingBrainKeepsOnlyWhatTheOthersHaveNoRoomFor) {
  robot_demand_hz = 4;
  brains[kStallingId].stall_fraction = 0.1F;
  run_for(30s);
  // The 3 other brains carry 165-180 robots at a load of 0.88-0.96.
  EXPECT_NEAR(count_stalled_robots(), 28, 9);
  move_count = 0;
  for (int period = 0; period < 20; ++period) {
    robot_demand_hz = period % 2 == 0 ? 4.2F : 3.8F;
    run_for(3s);
  }
  EXPECT_LE(move_count, 4);

  robot_demand_hz = 6;
  run_for(30s);
  EXPECT_NEAR(count_stalled_robots(), 50, 4);

  join_brains({"region", 30ms}, 4);
  run_for(20s);
  EXPECT_EQ(count_stalled_robots(), 0);
}

TEST_F(StallRatingTest, SiteDesiresAReplacementForMostOfAStallingBrain) {
  join_brains({"region", 30ms}, 4);
  robot_demand_hz = 6;
  run_for(60s);
  const double sound_count = get_desired_count("region");
  brains[kStallingId].stall_fraction = 0.1F;
  run_for(5s);
  EXPECT_NEAR(get_desired_count("region") - sound_count, 1 - kStallingCapacityFraction, 0.05);
}

TEST_F(StallRatingTest, StallsThatAllMachinesShareChangeNothing) {
  join_brains({"region", 30ms}, 4);
  robot_demand_hz = 6;
  run_for(60s);
  const double sound_count = get_desired_count("region");
  move_count = 0;
  for (auto& [brain_id, brain] : brains) {
    brain.stall_fraction = brain_id == kStallingId ? 0.2F : 0.1F;
  }
  run_for(20s);
  EXPECT_EQ(move_count, 0);
  EXPECT_NEAR(get_desired_count("region"), sound_count, 0.05);
}

}  // namespace
}  // namespace fleetbrain

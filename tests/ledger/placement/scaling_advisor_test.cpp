#include "zone_harness.h"

namespace fleetbrain {
namespace {

class ScalingAdvisorTest : public ZoneHarness {
 protected:
  // The joined brains that carry the present demand at `load`, beside the home zone.
  [[nodiscard]] double count_required_brains(double load = kScalingLoad) const {
    return kRobotCount * robot_demand_hz / load / kBrainCapacityHz - kHomeBrainCount;
  }
};

TEST_F(ScalingAdvisorTest, DesiresTheOverflowAndTakesNoStepForATrend) {
  join_brains({"region", 30ms}, 1);
  run_for(20s);
  EXPECT_EQ(get_desired_count("region"), 0);
  robot_demand_hz = 8;
  for (int second = 0; second < 30; ++second) {
    run_for(1s);
    EXPECT_LT(get_desired_count("region"), count_required_brains() + 0.5);
  }
  EXPECT_NEAR(get_desired_count("region"), count_required_brains(), 0.2);
  EXPECT_EQ(get_desired_count("edge"), 0);
}

TEST_F(ScalingAdvisorTest, TakesNoStepWithSmallRisesForATrend) {
  join_brains({"region", 30ms}, 10);
  run_for(2s);
  robot_demand_hz = 8;
  for (int second = 0; second < 40; ++second) {
    robot_demand_hz += 0.04F;
    run_for(1s);
    EXPECT_LT(get_desired_count("region"), count_required_brains() + 0.2);
  }
}

TEST_F(ScalingAdvisorTest, ExtrapolatesARiseOverTheStartDelay) {
  join_brains({"region", 30ms}, 10);
  for (int second = 0; second < 40; ++second) {
    robot_demand_hz += 0.1F;
    run_for(1s);
  }
  const double desired_count = get_desired_count("region");
  robot_demand_hz += 0.1F * static_cast<float>(to_seconds(ScalingConfig{}.start_delay));
  EXPECT_NEAR(desired_count, count_required_brains() + 0.5, 0.5);
}

TEST_F(ScalingAdvisorTest, QuickTrendOfAShortageExcludesTheNoise) {
  join_brains({"region", 30ms}, 1);
  robot_demand_hz = 7;
  run_for(60s);
  // 120 Hz in 4 s, of which about 90 Hz can be noise.
  for (int second = 0; second < 16; ++second) {
    robot_demand_hz += 0.15F;
    run_for(1s);
  }
  EXPECT_GT(get_desired_count("region"), count_required_brains());
  EXPECT_LT(get_desired_count("region"), count_required_brains() + 2);
}

TEST_F(ScalingAdvisorTest, ZoneHasNoCapacityUntilABrainHasMeasuredIts) {
  EXPECT_EQ(placement.get_zone_statuses().at(0).capacity_hz(), 0);
  run_for(1s);
  EXPECT_EQ(placement.get_zone_statuses().at(0).capacity_hz(), kHomeBrainCount * kBrainCapacityHz);
}

TEST_F(ScalingAdvisorTest, NearZonesShareTheRequest) {
  join_brains({"near", 20ms}, 3);
  join_brains({"middle", 70ms}, 3);
  join_brains({"far", 200ms}, 1);
  robot_demand_hz = 8;
  run_for(30s);
  EXPECT_NEAR(get_desired_count("near"), count_required_brains() * 2 / 3, 0.1);
  EXPECT_NEAR(get_desired_count("middle"), count_required_brains() / 3, 0.1);
  EXPECT_EQ(get_desired_count("far"), 0);
}

TEST_F(ScalingAdvisorTest, KeepsAReserveForTheLossOfAZone) {
  join_brains({"near", 20ms}, 6);
  join_brains({"far", 200ms}, 1);
  robot_demand_hz = 10;
  run_for(30s);
  EXPECT_NEAR(get_desired_count("near"), count_required_brains(), 0.1);
  // min_rate_hz is half of rate_hz.
  EXPECT_NEAR(get_desired_count("far"), count_required_brains(2 * kScalingLoad), 0.1);
}

TEST_F(ScalingAdvisorTest, AsksAnotherZoneIfOneDoesNotGrow) {
  join_brains({"near", 20ms}, 1);
  join_brains({"far", 200ms}, 1);
  robot_demand_hz = 8;
  run_for(30s);
  EXPECT_EQ(get_desired_count("far"), 0);
  run_for(20s);
  EXPECT_NEAR(get_desired_count("near"), count_required_brains(), 0.1);
  EXPECT_NEAR(get_desired_count("far"), count_required_brains() - 1, 0.1);

  join_brains({"near", 20ms}, 3);
  run_for(10s);
  EXPECT_EQ(get_desired_count("far"), 0);
}

TEST_F(ScalingAdvisorTest, ZoneThatStaysEmptyLosesItsPartOfTheRequest) {
  join_brains({"region", 20ms}, 6);
  join_brains({"mistyped", 20ms}, 1);
  run_for(3s);
  stop_zone("mistyped");
  robot_demand_hz = 8;
  run_for(100s);
  EXPECT_NEAR(get_desired_count("region"), count_required_brains(), 0.1);
}

TEST_F(ScalingAdvisorTest, ReplacesAnUnreachableZoneInTwoSteps) {
  join_brains({"near", 20ms}, 4);
  join_brains({"far", 200ms}, 1);
  robot_demand_hz = 8;
  run_for(30s);
  stop_zone("near");
  run_for(10s);
  EXPECT_NEAR(get_desired_count("far"), count_required_brains(10 / 7.5), 0.2);
  join_brains({"far", 200ms}, 2);
  run_for(40s);
  EXPECT_NEAR(get_desired_count("far"), count_required_brains(), 0.2);
}

}  // namespace
}  // namespace fleetbrain

#include "robot/robot_fixture.h"
#include "robot/session/failover_detector.h"

namespace fleetbrain {
namespace {

RobotOptions make_long_route_options() {
  RobotOptions options = make_test_options();
  options.horizon = 1s;
  return options;
}

TEST(LongRouteTest, TheFirstRequestNeedsNoRoundTripOfItsOwnAfterTheBoot) {
  ScriptedCluster cluster(make_long_route_options());
  cluster.link_delay = 150ms;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status().epoch != Epoch{}; }));
  const RobotTime grant_time = cluster.get_time();
  cluster.run_for(1s);
  EXPECT_LT(cluster.find_messages(kRequestCase).at(0).time, grant_time + 200ms);
}

TEST(LongRouteTest, AtMostEightRoundsOfProbesAreInFlight) {
  FailoverDetector detector(/*random_seed=*/1);
  detector.set_timing({.min_round_trip = 160ms, .round_trip = 170ms});
  const RobotTime now{1h};
  detector.suspect_owner(now);
  detector.start_round(now);
  EXPECT_EQ(detector.get_next_round_time(), now + 20ms);
}

}  // namespace
}  // namespace fleetbrain

#include "robot/session/link_demand.h"

#include <gtest/gtest.h>

#include <cmath>

#include "robot/session/link_fixture.h"

namespace fleetbrain {
namespace {

using enum Activity;

TEST(LinkDemandTest, FollowsTheOrderOfDegradation) {
  LinkDemand demand(make_link_options(kNominalBytes, kMinBytes));
  demand.update_limits(make_link_schedule(), 0);
  const struct {
    double level;
    double idle_period_s;
    std::size_t idle_bytes;
    double active_period_s;
    std::size_t active_bytes;
  } cases[] = {{0, 0.1, kNominalBytes, 0.1, kNominalBytes},
               {1, 0.2, 30'000, 0.1, kNominalBytes},
               {2, 0.4, kMinBytes, 0.1, kNominalBytes},
               {3, 0.4, kMinBytes, 0.1, 30'000},
               {5, 0.4, kMinBytes, 0.1, kMinBytes},
               {5 + std::log2(1.5), 0.4, kMinBytes, 0.15, kMinBytes},
               {7, 0.4, kMinBytes, 0.2, kMinBytes},
               {8, 2, kMinBytes, 0.2, kMinBytes},
               {demand.get_max_level(), 2, kMinBytes, 1, kMinBytes}};
  for (const auto& [level, idle_period_s, idle_bytes, active_period_s, active_bytes] : cases) {
    SCOPED_TRACE(level);
    EXPECT_NEAR(to_seconds(demand.get_period(level, kIdle)), idle_period_s, 1e-6);
    EXPECT_NEAR(to_seconds(demand.get_period(level, kActive)), active_period_s, 1e-6);
    EXPECT_EQ(demand.get_observation_budget(level, kIdle, INFINITY), idle_bytes);
    EXPECT_EQ(demand.get_observation_budget(level, kActive, INFINITY), active_bytes);
  }
}

TEST(LinkDemandTest, CongestionDoesNotRaiseTheMinimumIdleRate) {
  LinkDemand demand(make_link_options(kNominalBytes, kMinBytes));
  proto::RequestSchedule schedule = make_link_schedule();
  demand.update_limits(schedule, 0);
  schedule.set_max_idle_period_ms(250);
  demand.update_limits(schedule, 3);
  EXPECT_EQ(demand.get_period(3, kIdle), 400ms);
}

}  // namespace
}  // namespace fleetbrain

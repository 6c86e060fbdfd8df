#include "sim/world/pool_controller.h"

#include <gmock/gmock.h>

#include "sim/world/fault_plan.h"
#include "sim/world/layout.h"
#include "sim/world/task_feed.h"

namespace fleetbrain::sim {
namespace {

using enum FaultKind;
using testing::ElementsAre;
using testing::IsEmpty;

// Brains 0 and 1 are the homes of two sites. Brains 2 and 3 are in racks 2 and 3 of the region.
Scenario make_zoned_scenario() {
  Scenario scenario{.duration = 1h, .brains = {.count = 4, .rack_count = 5}};
  scenario.zones = {
      {"a", 1, 1},
      {"b", 1, 1},
      {.name = "region", .brain_count = 2, .is_ephemeral = true, .max_brain_count = 6}};
  scenario.sites = {{.name = "a", .robot_count = 100}, {.name = "b", .home_zone = 1}};
  return scenario;
}

class PoolControllerTest : public testing::Test {
 protected:
  // Answers the autoscaler's reads until `end`, and returns its decisions.
  std::vector<std::string> run_until(Duration end, std::array<double, 2> demands) {
    std::vector<std::string> decisions;
    for (; now < end; now += 1s) {
      for (const std::uint32_t site : pool.poll_due_sites(now)) {
        pool.set_site_demand(now, site, {{"region", demands.at(site)}});
      }
      for (const Event& event : pool.take_events()) {
        const auto* start = std::get_if<BrainStartEvent>(&event);
        decisions.push_back(
            std::to_string(now / 1s) +
            (start != nullptr
                 ? " +" + std::to_string(start->brain) + " rack " + std::to_string(start->rack)
                 : " -" + std::to_string(std::get<BrainTerminationEvent>(event).brain)));
      }
    }
    return decisions;
  }

  Scenario scenario = make_zoned_scenario();
  PoolController pool{scenario};
  Duration now{};
};

TEST_F(PoolControllerTest, StartsTheRoundedSumInTheEmptiestRacksUpToTheMaximum) {
  EXPECT_THAT(run_until(1s, {1.6, 1.5}), ElementsAre("0 +4 rack 4", "0 +5 rack 2"));
  EXPECT_THAT(run_until(20s, {50, 1.5}), ElementsAre("5 +6 rack 3", "5 +7 rack 4"));
}

TEST_F(PoolControllerTest, EndsTheNewestBrainsAfterThirtySecondsOfLowerDemand) {
  run_until(10s, {4, 0});
  EXPECT_THAT(run_until(20s, {3, 0}), IsEmpty());
  EXPECT_THAT(run_until(200s, {0, 0}), ElementsAre("40 -5", "50 -4", "50 -3"));
}

TEST_F(PoolControllerTest, ReplacesAPreemptedBrainOnceTheStockoutEnds) {
  const Fault stockout{.kind = kZoneStockout, .zone = 2};
  const Fault join{.kind = kBrainJoin, .count = 3, .zone = 2};
  const Fault preemption{.kind = kBrainPreempt};
  pool.start_fault(now, stockout, {});
  pool.start_fault(now, join, {});
  pool.start_fault(now, preemption, {2});
  EXPECT_THAT(run_until(12s, {2, 0}), IsEmpty());
  pool.end_fault(stockout);
  EXPECT_THAT(run_until(60s, {2, 0}), ElementsAre("15 +4 rack 2"));
}

TEST_F(PoolControllerTest, KeepsTheLastValueOfAnUnreachableSite) {
  const Fault outage{.kind = kWanOutage, .zone = 1};
  run_until(1s, {1, 2});
  pool.start_fault(now, outage, {});
  EXPECT_THAT(run_until(100s, {1, 0}), IsEmpty());
}

TEST_F(PoolControllerTest, DoesNothingInAZoneWhoseLinkIsOut) {
  const Fault outage{.kind = kWanOutage, .zone = 2};
  pool.start_fault(now, outage, {});
  EXPECT_THAT(run_until(50s, {0, 0}), IsEmpty());
  EXPECT_THAT(run_until(60s, {3, 0}), IsEmpty());
  pool.end_fault(outage);
  EXPECT_THAT(run_until(61s, {3, 0}), ElementsAre("60 +4 rack 4"));
}

TEST(ZoneLayoutTest, ConfigurationOmitsEphemeralBrainsAndKeepsLedgersAtHome) {
  const ClusterConfig config = make_cluster_config(make_zoned_scenario());
  ASSERT_EQ(config.brains.size(), 2);
  EXPECT_EQ(config.brains[1].zone, "b");
  EXPECT_EQ(config.sites[1].home_zone, "b");
  EXPECT_THAT(get_replica_indices(config), ElementsAre(ElementsAre(0), ElementsAre(1)));
}

TEST(ZoneLayoutTest, ZoneTargetsTakeAtLeastOneAndAtMostAllLiveBrains) {
  Scenario scenario = make_zoned_scenario();
  const ClusterView view{.is_live = {true, true, false, true, true, true, true},
                         .further_brains = {{2, 2}, {2, 3}, {2, 4}}};
  const auto count_targets = [&](std::uint32_t count, std::optional<double> percentage) {
    scenario.faults = {
        {.kind = kBrainPreempt,
         .target = {
             .kind = TargetKind::kZone, .first = 2, .count = count, .percentage = percentage}}};
    const std::vector<std::uint32_t> brains = *resolve_target(scenario, 0, view);
    EXPECT_GE(brains.front(), 3);
    return brains.size();
  };
  EXPECT_EQ(count_targets(0, std::nullopt), 4);
  EXPECT_EQ(count_targets(3, std::nullopt), 3);
  EXPECT_EQ(count_targets(9, std::nullopt), 4);
  EXPECT_EQ(count_targets(0, 50), 2);
  EXPECT_EQ(count_targets(0, 1), 1);
}

TEST(TaskFeedTest, RateFollowsTheRampOfALoadChange) {
  Scenario scenario = make_zoned_scenario();
  scenario.tasks.per_robot_hour = 3600;
  TaskFeed feed(scenario, 0);
  Fault change{.kind = kLoadChange, .factor = 5, .ramp = 100s, .load_site = 1};
  EXPECT_FALSE(feed.get_load().apply_fault(0s, change, 0));
  change.load_site.reset();
  EXPECT_TRUE(feed.get_load().apply_fault(0s, change, 0));
  std::array<int, 3> counts{};
  for (Duration time = 0s; time < 150s; time += *feed.draw_interval(time)) {
    ++counts.at(time / 50s);
  }
  EXPECT_NEAR(counts[0], 10'000, 400);
  EXPECT_NEAR(counts[1], 20'000, 600);
  EXPECT_NEAR(counts[2], 25'000, 700);
  change.factor = 0;
  feed.get_load().apply_fault(150s, change, 0);
  EXPECT_EQ(feed.get_load().get_factor(200s), 2.5);
  EXPECT_EQ(feed.draw_interval(250s), std::nullopt);
}

}  // namespace
}  // namespace fleetbrain::sim

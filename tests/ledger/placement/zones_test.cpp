#include "ledger/placement/site_selector.h"
#include "ledger/placement/site_subset.h"
#include "zone_harness.h"

namespace fleetbrain {
namespace {

class ZonesTest : public ZoneHarness {
 protected:
  // The robots that fill `brain_count` brains to kZoneFillLoad.
  [[nodiscard]] double count_fitting_robots(int brain_count) const {
    return kZoneFillLoad * kBrainCapacityHz * brain_count / robot_demand_hz;
  }
};

TEST_F(ZonesTest, RobotsSpillByRoundTripAndReturn) {
  join_brains({"far", 70ms}, 6);
  join_brains({"near", 30ms}, 2);
  run_for(20s);
  EXPECT_EQ(count_robots("edge"), kRobotCount);

  robot_demand_hz = 5.5;
  run_for(40s);
  EXPECT_NEAR(count_robots("edge"), count_fitting_robots(4), 9);
  EXPECT_EQ(count_robots("far"), 0);

  robot_demand_hz = 10;
  run_for(40s);
  EXPECT_NEAR(count_robots("edge"), count_fitting_robots(4), 5);
  EXPECT_NEAR(count_robots("near"), count_fitting_robots(2), 5);
  EXPECT_EQ(count_robots("other_edge"), 0);

  robot_demand_hz = 2;
  run_for(30s);
  EXPECT_EQ(count_robots("edge"), kRobotCount);
}

TEST_F(ZonesTest, NoisyDemandMovesNoRobot) {
  join_brains({"region", 30ms}, 4);
  robot_demand_hz = 6;
  run_for(60s);
  move_count = 0;
  for (int period = 0; period < 20; ++period) {
    robot_demand_hz = period % 2 == 0 ? 6.3F : 5.7F;
    run_for(3s);
  }
  EXPECT_LE(move_count, 2);
}

TEST_F(ZonesTest, RobotsMoveToANearerZoneThatJoinsLater) {
  join_brains({"far", 70ms}, 6);
  robot_demand_hz = 8;
  run_for(30s);
  ASSERT_GT(count_robots("far"), 80);
  join_brains({"near", 30ms}, 6);
  run_for(40s);
  EXPECT_EQ(count_robots("far"), 0);
  EXPECT_NEAR(count_robots("edge"), count_fitting_robots(4), 6);
}

TEST_F(ZonesTest, OverloadedSiteTakesOnlyItsShareOfACommonZone) {
  const BrainId first_id =
      join_brains({.zone = "region", .round_trip = 30ms, .site_share = 0.5}, 2);
  robot_demand_hz = 10;
  run_for(30s);
  EXPECT_NEAR(count_robots("region"), 50, 3) << "no other site needs the zone";

  for (const BrainId id : {first_id, BrainId{first_id.value + 1}}) {
    brains[id].other_site_demand_hz = kBrainCapacityHz / 2;
  }
  run_for(30s);
  EXPECT_NEAR(count_robots("region"), 25, 2);
  EXPECT_EQ(count_robots("other_edge"), 0);
}

TEST_F(ZonesTest, FewRobotsTryAZoneWhosePathsFail) {
  join_brains({"region", 30ms}, 6);
  robot_demand_hz = 8;
  run_for(30s);
  const int overflow_count = count_robots("region");
  unreachable_zones = {"region"};
  run_for(2s);
  move_count = 0;
  run_for(20s);
  EXPECT_LE(move_count, 40);

  unreachable_zones.clear();
  run_for(15s);
  EXPECT_NEAR(count_robots("region"), overflow_count, 6);
}

TEST_F(ZonesTest, RobotsLeaveAZoneWithHeavyLossUntilItEnds) {
  join_brains({"near", 20ms}, 10);
  join_brains({"far", 70ms}, 10);
  const auto set_near_loss = [&](double loss) {
    for (auto& [brain_id, brain] : brains) {
      brain.report_loss = brain.zone == "near" ? loss : 0;
    }
  };
  robot_demand_hz = 8;
  set_near_loss(0.02);
  run_for(60s);
  EXPECT_EQ(count_robots("far"), 0);
  set_near_loss(0.3);
  run_for(10s);
  EXPECT_LE(count_robots("near"), 2);
  set_near_loss(0);
  run_for(40s);
  EXPECT_EQ(count_robots("far"), 0);
}

TEST_F(ZonesTest, BrainsOfALossyZoneAreToldToEvacuateAndGetNoRefusedRobot) {
  join_brains({"region", 30ms}, 12);
  robot_demand_hz = 8;
  run_for(30s);
  EXPECT_TRUE(evacuating_ids.empty());
  for (auto& [brain_id, brain] : brains) {
    brain.report_loss = brain.zone == "region" ? 0.3 : 0;
  }
  run_for(1500ms);
  EXPECT_FALSE(evacuating_ids.empty());
  run_for(3s);
  for (std::uint32_t index = 0; index < kRobotCount; ++index) {
    const auto decision = placement.decide_placement(now, RobotId{index}, {.is_refused = true});
    EXPECT_LT(decision.new_standby.value_or(BrainId{}).value, kHomeBrainCount);
  }
}

TEST_F(ZonesTest, IdleRobotsLeaveAZoneWhereWorkingOnesGetNoChunks) {
  join_brains({"region", 30ms}, 6);
  robot_demand_hz = 8;
  run_for(30s);
  const int overflow_count = count_robots("region");
  black_hole_zones = {"region"};
  run_for(2s);
  EXPECT_EQ(count_robots("region"), 0);
  black_hole_zones.clear();
  run_for(15s);
  EXPECT_NEAR(count_robots("region"), overflow_count, 6);
}

TEST_F(ZonesTest, PathFaultsInAllZonesMoveNoRobot) {
  join_brains({"region", 30ms}, 6);
  robot_demand_hz = 8;
  run_for(30s);
  move_count = 0;
  has_site_wide_path_faults = true;
  run_for(10s);
  EXPECT_EQ(move_count, 0);
}

TEST_F(ZonesTest, PreemptionDoesNotSlowTheMovesIntoItsZone) {
  const BrainId first_id = join_brains({"region", 30ms}, 12);
  robot_demand_hz = 10;
  run_for(30s);
  const int overflow_count = count_robots("region");
  for (std::uint32_t index = 0; index < 5; ++index) {
    brains.erase(BrainId{first_id.value + index});
  }
  run_for(4s);
  EXPECT_NEAR(count_robots("region"), overflow_count, 10);
}

TEST_F(ZonesTest, JoinedBrainGetsRobotsWithinTwoSeconds) {
  robot_demand_hz = 6;
  run_for(20s);
  move_count = 0;
  join_brains({"region", 30ms}, 2);
  run_for(2s);
  EXPECT_GT(count_robots("region"), 20);
  run_for(20s);
  EXPECT_LE(move_count, count_robots("region") + 10);
}

TEST_F(ZonesTest, JoinedBrainThatGetsNoReplyGetsNoRobot) {
  join_brains({.zone = "region", .round_trip = 30ms, .reply_age = 10s}, 2);
  run_for(5s);
  robot_demand_hz = 8;
  run_for(20s);
  EXPECT_EQ(count_robots("region"), 0);
}

TEST_F(ZonesTest, DepartedBrainsAreForgotten) {
  robot_demand_hz = 6;
  std::size_t max_index = 0;
  for (int round = 0; round < 200; ++round) {
    stop_zone("region");
    join_brains({"region", 30ms}, 50);
    run_for(1s);
    for (std::uint32_t index = 0; index < kRobotCount; ++index) {
      max_index = std::max(max_index, placement.find_owner(now, RobotId{index})->index);
    }
  }
  EXPECT_LT(max_index, 50 * (BrainDirectory::kEntryLifetime / 1s + 3));
  stop_zone("region");
  run_for(BrainDirectory::kEntryLifetime + 1s);
  EXPECT_EQ(placement.get_directory().get_joined_count(), 0);
  EXPECT_EQ(placement.get_brain_loads(now).size(), kHomeBrainCount);
}

TEST_F(ZonesTest, OfferIsAcceptedOnlyInAShortage) {
  run_for(20s);
  EXPECT_FALSE(placement.handle_capacity_offer(now, "region").needs_brain());
  robot_demand_hz = 6;
  run_for(20s);
  EXPECT_TRUE(placement.handle_capacity_offer(now, "region").needs_brain());
}

TEST_F(ZonesTest, OfferFromAnEvacuatedZoneIsDeclined) {
  join_brains({"region", 30ms}, 4);
  robot_demand_hz = 6;
  run_for(20s);
  black_hole_zones = {"region"};
  run_for(10s);
  EXPECT_FALSE(placement.handle_capacity_offer(now, "region").needs_brain());
  EXPECT_TRUE(placement.handle_capacity_offer(now, "other_region").needs_brain());
}

ClusterConfig make_many_sites_config(std::uint32_t site_count) {
  ClusterConfig config;
  for (std::uint32_t id = 0; id < site_count; ++id) {
    const std::string zone = "edge" + std::to_string(id);
    config.brains.push_back({.id = BrainId{id}, .zone = zone});
    config.sites.push_back(
        {.id = SiteId{id}, .expected_robot_count = id % 2 == 0 ? 900U : 300U, .home_zone = zone});
  }
  return config;
}

TEST(SiteSelectorTest, JoinedBrainsSelectFewSitesInProportionToTheirRobots) {
  ClusterConfig config = make_many_sites_config(60);
  int large_site_count = 0;
  for (std::uint32_t id = 1000; id < 1200; ++id) {
    config.joined_brain = {.id = BrainId{id}, .zone = "region"};
    SiteSelector selector;
    selector.update_config(config, BrainId{id});
    std::size_t site_count = 0;
    for (const SiteConfig& site : config.sites) {
      const bool is_selected = selector.is_selected({}, site.id);
      site_count += is_selected ? 1 : 0;
      large_site_count += is_selected && site.expected_robot_count == 900 ? 1 : 0;
    }
    ASSERT_EQ(site_count, SiteSelector::kMaxSelectedSiteCount);
  }
  EXPECT_NEAR(large_site_count, 0.75 * 200 * SiteSelector::kMaxSelectedSiteCount, 60);
}

TEST(SiteSelectorTest, IdleBrainOffersItselfToEveryOtherSite) {
  ClusterConfig config = make_many_sites_config(20);
  config.joined_brain = {.id = BrainId{1000}, .zone = "region"};
  SiteSelector selector;
  selector.update_config(config, BrainId{1000});
  proto::LoadReport report;
  report.set_can_serve(true);
  std::set<SiteId> site_ids;
  BrainTime now;
  for (; now < BrainTime{15s}; now += kLoadReportInterval) {
    if (const std::optional<SiteId> site_id = selector.select_offer_site(now, report)) {
      site_ids.insert(*site_id);
    }
  }
  ASSERT_EQ(site_ids.size(), 20 - SiteSelector::kMaxSelectedSiteCount);

  proto::LoadReportReply reply;
  reply.set_needs_brain(true);
  selector.record_reply(now, *site_ids.begin(), 1ms, reply);
  EXPECT_TRUE(selector.is_selected(now + 1s, *site_ids.begin()));
  EXPECT_FALSE(selector.is_selected(now + 10s, *site_ids.begin()));
}

}  // namespace
}  // namespace fleetbrain

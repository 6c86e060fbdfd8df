#include "ledger/placement/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "ledger/placement/site_subset.h"

namespace fleetbrain {
namespace {

ClusterConfig make_config(std::uint32_t brain_count, std::uint32_t rack_count,
                          const std::vector<std::uint32_t>& site_sizes) {
  ClusterConfig config;
  for (std::uint32_t index = 0; index < brain_count; ++index) {
    config.brains.push_back({.id = BrainId{index}, .rack = index * rack_count / brain_count});
  }
  for (std::uint32_t index = 0; index < site_sizes.size(); ++index) {
    config.sites.push_back({.id = SiteId{index},
                            .replicas = {BrainId{0}, BrainId{5}, BrainId{10}, BrainId{15}},
                            .expected_robot_count = site_sizes[index]});
  }
  return config;
}

TEST(SiteSubsetTest, LoadsEveryBrainEquallyWithFewSitesEach) {
  std::vector<std::uint32_t> site_sizes;
  for (std::uint32_t rank = 1; rank <= 40; ++rank) {
    site_sizes.push_back(400 + 4000 / rank);
  }
  const ClusterConfig config = make_config(960, 24, site_sizes);
  std::map<BrainId, std::vector<double>> weights;
  for (const SiteConfig& site : config.sites) {
    const std::vector<SubsetMember> subset = compute_site_subset(config, site.id);
    EXPECT_GE(subset.size(), 40);
    for (const SubsetMember& member : subset) {
      weights[member.brain_id].push_back(member.weight);
    }
  }
  ASSERT_EQ(weights.size(), 960);
  for (const auto& [brain_id, brain_weights] : weights) {
    EXPECT_NEAR(std::accumulate(brain_weights.begin(), brain_weights.end(), 0.0), 5, 1e-6);
    EXPECT_LE(brain_weights.size(), 8);
  }
}

// 400 robots on 20 brains in 4 racks. The robots apply each decision at once.
class PlacementTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kBrainCount = 20;

  PlacementTest() {
    send_reports();
    run_for(1s);
  }

  void send_reports() {
    for (const auto& [brain_id, capacity_hz] : capacities) {
      proto::LoadReport report;
      report.set_brain_id(brain_id.value);
      report.set_capacity_hz(capacity_hz);
      report.set_call_time_us(call_times_us[brain_id]);
      report.set_can_serve(true);
      report.set_min_rate_hz(5);
      report.set_keeps_caches(keeps_caches);
      report.set_joint_fingerprint(brain_id.value < mismatched_brain_count ? 2 : 1);
      report.set_site_robot_count(count_robots(brain_id));
      report.set_site_demand_hz(robot_demand_hz * static_cast<float>(count_robots(brain_id)) +
                                extra_demands_hz[brain_id]);
      report.set_other_site_demand_hz(other_site_demands_hz[brain_id]);
      report.set_demand_hz(report.site_demand_hz() + report.other_site_demand_hz());
      placement.handle_load_report(now, report);
    }
  }

  void sync_robot(std::uint32_t index, const FailureReport& failure_report = {}) {
    RobotBrains& brains = robots[index];
    const PlacementDecision decision =
        placement.decide_placement(now, RobotId{index}, failure_report);
    brains = {decision.new_owner ? decision.new_owner : brains.owner,
              decision.new_standby ? decision.new_standby : brains.standby};
    if (decision.move_to_standby && accepts_moves) {
      ++move_count;
      brains = {brains.standby, std::nullopt};
    }
    placement.set_robot_brains(now, RobotId{index}, brains);
  }

  // Each robot syncs once a second.
  void run_for(Duration duration) {
    for (std::uint32_t step = 0; step < duration / 2500us; ++step) {
      now += 2500us;
      if (step % 100 == 0) {
        send_reports();
      }
      sync_robot(step % 400, {.has_attempt = has_attempts});
    }
  }

  int count_robots(BrainId owner) const {
    return static_cast<int>(std::ranges::count(robots, owner, &RobotBrains::owner));
  }

  // Counts the robots with both grants in one rack, or both on replicas.
  int count_shared_domains() const {
    return static_cast<int>(std::ranges::count_if(robots, [](const RobotBrains& brains) {
      const std::uint32_t owner = brains.owner->value;
      const std::uint32_t standby = brains.standby->value;
      return owner / 5 == standby / 5 || (owner % 5 == 0 && standby % 5 == 0);
    }));
  }

  std::map<BrainId, float> capacities = [] {
    std::map<BrainId, float> result;
    for (std::uint32_t index = 0; index < kBrainCount; ++index) {
      result[BrainId{index}] = 220 + static_cast<float>(index % 7);  // Measurement noise.
    }
    return result;
  }();
  std::uint32_t mismatched_brain_count = 0;  // The first brains have other joints.
  float robot_demand_hz = 10;
  std::map<BrainId, float> extra_demands_hz;  // Of this site's robots.
  std::map<BrainId, float> other_site_demands_hz;
  std::map<BrainId, std::uint32_t> call_times_us;
  BrainTime now{100s};
  Placement placement{now, std::make_shared<ClusterConfig>(make_config(kBrainCount, 4, {400})),
                      SiteId{0}, 1};
  std::vector<RobotBrains> robots{400};
  int move_count = 0;
  bool accepts_moves = true;
  bool keeps_caches = false;
  bool has_attempts = false;
};

TEST_F(PlacementTest, RobotsLeaveAndAvoidBrainsWithOtherJoints) {
  mismatched_brain_count = 5;
  send_reports();
  for (std::uint32_t index = 0; index < robots.size(); ++index) {
    const bool is_refused = robots[index].owner->value < mismatched_brain_count;
    sync_robot(
        index,
        {.is_refused = is_refused, .has_joint_mismatch = is_refused, .is_served = !is_refused});
  }
  run_for(10s);
  for (const RobotBrains& brains : robots) {
    ASSERT_GE(brains.owner->value, mismatched_brain_count);
    ASSERT_GE(brains.standby->value, mismatched_brain_count);
  }
}

TEST_F(PlacementTest, RobotThatMatchesNoBrainMovesOnlyWhenItsBrainsFail) {
  const RobotBrains brains = robots[0];
  sync_robot(0, {.is_refused = true, .has_joint_mismatch = true});
  EXPECT_EQ(robots[0], brains);
  sync_robot(0, {.owner_unusable = true, .standby_unusable = true});
  EXPECT_NE(robots[0].owner, brains.owner);
}

TEST_F(PlacementTest, PlacesEvenlyAndStaysStill) {
  run_for(10s);
  EXPECT_EQ(move_count, 0);
  for (const auto& [brain_id, capacity_hz] : capacities) {
    EXPECT_EQ(count_robots(brain_id), 20);
  }
}

TEST_F(PlacementTest, RobotWithACacheMovesOnlyBetweenAttempts) {
  keeps_caches = has_attempts = true;
  capacities[BrainId{1}] = 120;
  run_for(20s);
  EXPECT_EQ(move_count, 0);
  has_attempts = false;
  run_for(20s);
  EXPECT_LT(count_robots(BrainId{1}), 15);
}

TEST_F(PlacementTest, SpreadsStandbysOverOtherRacks) {
  std::map<std::pair<BrainId, BrainId>, int> counts_by_brain;
  std::map<std::pair<std::uint32_t, BrainId>, int> counts_by_rack;
  for (const auto& [owner, standby] : robots) {
    EXPECT_NE(owner->value / 5, standby->value / 5);
    EXPECT_LE((++counts_by_brain[{*owner, *standby}]), 2);
    EXPECT_LE((++counts_by_rack[{owner->value / 5, *standby}]), 7);
  }
}

TEST_F(PlacementTest, NeverGivesRobotTwoReplicasOfItsSite) {
  for (const auto& [owner, standby] : robots) {
    EXPECT_FALSE(owner->value % 5 == 0 && standby->value % 5 == 0);
  }
}

TEST_F(PlacementTest, SeparatesFailureDomainsAfterRefusedMoves) {
  accepts_moves = false;
  const std::map<BrainId, float> original_capacities = capacities;
  capacities[BrainId{0}] = 110;
  capacities[BrainId{5}] = 4000;
  run_for(5s);
  ASSERT_GT(count_shared_domains(), 0);
  capacities = original_capacities;
  run_for(10s);
  EXPECT_EQ(count_shared_domains(), 0);
}

TEST_F(PlacementTest, SeparatesFailureDomainsAfterOtherRacksReturn) {
  const std::map<BrainId, float> original_capacities = capacities;
  std::erase_if(capacities, [](const auto& entry) { return entry.first.value >= 5; });
  run_for(3s);
  ASSERT_GE(count_shared_domains(), 100);
  capacities = original_capacities;
  run_for(10s);
  EXPECT_EQ(count_shared_domains(), 0);
}

TEST_F(PlacementTest, MovesRobotsInProportionToMeasuredCapacity) {
  capacities[BrainId{3}] = 110;
  run_for(10s);
  EXPECT_NEAR(count_robots(BrainId{3}), 10, 1);
  EXPECT_LE(move_count, 12);
  capacities[BrainId{3}] = 220;
  run_for(10s);
  EXPECT_NEAR(count_robots(BrainId{3}), 19, 1);
}

TEST_F(PlacementTest, ExtrapolatedCapacityMovesRobotsOnlyIfTheCallTimeDiffers) {
  for (const auto& [brain_id, capacity_hz] : capacities) {
    call_times_us[brain_id] = 15'000;
  }
  capacities[BrainId{3}] = 110;
  run_for(10s);
  EXPECT_EQ(move_count, 0);
  call_times_us[BrainId{3}] = 30'000;
  run_for(10s);
  EXPECT_NEAR(count_robots(BrainId{3}), 10, 1);
}

TEST_F(PlacementTest, BalancesDemandInsteadOfRobotCounts) {
  robot_demand_hz = 5;
  run_for(20s);
  other_site_demands_hz[BrainId{3}] = 60;
  run_for(10s);
  EXPECT_NEAR(count_robots(BrainId{3}), 9, 1);
}

TEST_F(PlacementTest, MovesNoRobotForTheTasksOfOneBrain) {
  robot_demand_hz = 5;
  extra_demands_hz[BrainId{3}] = 60;
  run_for(10s);
  EXPECT_EQ(move_count, 0);
}

TEST_F(PlacementTest, ReplacesLostStandbyButNotOwnerThatRobotStillUses) {
  capacities.erase(BrainId{3});
  run_for(3s);
  EXPECT_EQ(std::ranges::count(robots, BrainId{3}, &RobotBrains::standby), 0);
  EXPECT_GE(count_robots(BrainId{3}), 19);
}

TEST_F(PlacementTest, ReplacesOwnerOnlyWhenBothBrainsAreUnusable) {
  const RobotBrains original = robots[0];
  sync_robot(0, {.is_unanswered = true});
  sync_robot(0, {.owner_unusable = true});
  EXPECT_EQ(robots[0], original);
  sync_robot(0, {.owner_unusable = true, .standby_unusable = true});
  EXPECT_NE(robots[0].owner, original.owner);
  EXPECT_NE(robots[0].owner, original.standby);
  EXPECT_TRUE(robots[0].standby.has_value());
}

TEST_F(PlacementTest, GivesARefusedRobotAStandbyWithCapacityAtOnce) {
  const RobotBrains brains = robots[0];
  for (auto& [brain_id, capacity_hz] : capacities) {
    capacity_hz = 50;
  }
  send_reports();
  now += 100ms;
  EXPECT_FALSE(placement.decide_placement(now, RobotId{0}, {.is_refused = true}).new_standby);

  const BrainId target = std::ranges::find_if(capacities, [&](const auto& entry) {
                           return entry.first != brains.owner && entry.first != brains.standby;
                         })->first;
  capacities[target] = 220;
  send_reports();
  now += 100ms;
  const PlacementDecision decision =
      placement.decide_placement(now, RobotId{0}, {.is_refused = true});
  EXPECT_EQ(decision.new_standby, target);
  EXPECT_TRUE(decision.move_to_standby);
}

TEST_F(PlacementTest, CountsUnrecordedRobotsOfARefusingOwner) {
  for (auto& entry : capacities) {
    entry.second = 1000;
  }
  run_for(1s);
  proto::LoadReport report;
  report.set_brain_id(robots[0].owner->value);
  report.set_capacity_hz(1000);
  report.set_can_serve(true);
  report.set_robot_count(300);
  report.set_active_robot_count(300);
  report.set_demand_hz(3000);
  placement.handle_load_report(now, report);
  EXPECT_TRUE(placement.decide_placement(now, RobotId{0}, {.is_refused = true}).move_to_standby);
}

TEST_F(PlacementTest, ARobotThatLostBothBrainsGetsTheForwardingBrain) {
  for (const float capacity_hz : {220.0F, 1000.0F}) {
    for (auto& entry : capacities) {
      entry.second = capacity_hz;
    }
    run_for(4s);
    const BrainId forwarder =
        std::ranges::find_if(capacities, [&](const auto& entry) {
          return entry.first != robots[0].owner && entry.first != robots[0].standby;
        })->first;
    sync_robot(0,
               {.owner_unusable = true, .standby_unusable = true, .forwarding_brain = forwarder});
    EXPECT_TRUE(robots[0].owner == forwarder ||
                (capacity_hz < 1000 && robots[0].standby == forwarder));
  }
}

TEST_F(PlacementTest, ARefusedRobotGetsABrainThatHasRunABatch) {
  const BrainId tested =
      std::ranges::find_if(capacities, [&](const auto& entry) {
        return entry.first != robots[0].owner && entry.first != robots[0].standby;
      })->first;
  for (auto& [brain_id, capacity_hz] : capacities) {
    capacity_hz = brain_id == tested ? 1000 : 0;
  }
  send_reports();
  now += 100ms;
  sync_robot(0, {.standby_unusable = true, .is_refused = true});
  EXPECT_EQ(robots[0].standby, tested);
}

TEST_F(PlacementTest, ALostBrainIsTheLastResortOfARobotWithoutAUsableOne) {
  const RobotBrains original = robots[0];
  now += 2s;
  sync_robot(0);
  EXPECT_EQ(robots[0], original);
  sync_robot(0, {.owner_unusable = true, .standby_unusable = true});
  EXPECT_EQ(robots[0].owner, original.owner);
  EXPECT_NE(robots[0].standby, original.standby);
}

}  // namespace
}  // namespace fleetbrain

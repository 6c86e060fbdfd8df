#include "ledger/placement/seed_brains.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <set>

namespace fleetbrain {
namespace {

constexpr std::uint32_t kRobotCount = 1000;

// Each brain's port is its id.
ClusterConfig make_config(std::uint16_t brain_count,
                          const std::function<std::uint32_t(std::uint32_t)>& get_rack) {
  ClusterConfig config;
  for (std::uint16_t id = 0; id < brain_count; ++id) {
    config.brains.push_back({.id = BrainId{id},
                             .rack = get_rack(id),
                             .robot_endpoint = make_ipv4_endpoint(0x7f000001, id)});
  }
  config.sites.push_back({.id = SiteId{0}, .expected_robot_count = kRobotCount});
  return config;
}

TEST(SeedBrainsTest, AreDistinctAndSpreadOverTheRacks) {
  const struct {
    const char* name;
    ClusterConfig config;
    std::size_t expected_seed_count;
    std::size_t expected_rack_count;
  } cases[] = {
      {"contiguous racks", make_config(40, [](auto id) { return id / 8; }), 8, 5},
      {"alternating racks", make_config(40, [](auto id) { return id % 5; }), 8, 5},
      {"one brain in a second rack", make_config(40, [](auto id) { return id == 7 ? 1 : 0; }), 8,
       2},
      {"three brains", make_config(3, [](auto) { return 0; }), 3, 1},
  };
  for (const auto& [name, config, expected_seed_count, expected_rack_count] : cases) {
    for (std::uint32_t robot = 0; robot < kRobotCount; ++robot) {
      std::set<std::uint32_t> brains;
      std::set<std::uint32_t> racks;
      for (const Endpoint& seed : choose_seed_endpoints(config, SiteId{0}, RobotId{robot})) {
        brains.insert(seed.port);
        racks.insert(config.brains.at(seed.port).rack);
      }
      ASSERT_EQ(brains.size(), expected_seed_count) << name;
      ASSERT_EQ(racks.size(), expected_rack_count) << name;
    }
  }
}

TEST(SeedBrainsTest, IncludeAReplicaOfEveryMajority) {
  ClusterConfig config = make_config(60, [](auto id) { return id % 5; });
  config.sites[0].replicas = {BrainId{0}, BrainId{1}, BrainId{2}, BrainId{3}, BrainId{4}};
  for (std::uint32_t robot = 0; robot < kRobotCount; ++robot) {
    const std::vector<Endpoint> seeds = choose_seed_endpoints(config, SiteId{0}, RobotId{robot});
    ASSERT_EQ(std::set(seeds.begin(), seeds.end()).size(), 8);
    ASSERT_GE(std::ranges::count_if(seeds, [](const Endpoint& seed) { return seed.port < 5; }), 3);
  }
}

TEST(SeedBrainsTest, AreInTheHomeZone) {
  ClusterConfig config = make_config(20, [](auto id) { return id % 5; });
  for (BrainConfig& brain : config.brains) {
    brain.zone = brain.id.value < 4 ? "edge" : "region";
  }
  config.sites[0].home_zone = "edge";
  config.sites[0].replicas = {BrainId{0}, BrainId{1}, BrainId{10}};
  for (std::uint32_t robot = 0; robot < kRobotCount; ++robot) {
    const std::vector<Endpoint> seeds = choose_seed_endpoints(config, SiteId{0}, RobotId{robot});
    ASSERT_EQ(seeds.size(), 4);
    ASSERT_LT(std::ranges::max(seeds).port, 4);
  }
}

TEST(SeedBrainsTest, SpreadsTheFirstSeedsOverTheSubset) {
  const ClusterConfig config = make_config(20, [](auto id) { return id % 5; });
  std::map<Endpoint, std::uint32_t> robot_counts;
  for (std::uint32_t robot = 0; robot < kRobotCount; ++robot) {
    ++robot_counts[choose_seed_endpoints(config, SiteId{0}, RobotId{robot}).front()];
  }
  ASSERT_EQ(robot_counts.size(), 20);
  for (const auto& [endpoint, robot_count] : robot_counts) {
    EXPECT_LT(robot_count, 2 * kRobotCount / 20);
  }
}

}  // namespace
}  // namespace fleetbrain

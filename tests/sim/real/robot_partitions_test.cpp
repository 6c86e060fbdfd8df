#include "sim/real/robot_partitions.h"

#include <gmock/gmock.h>

namespace fleetbrain::sim {
namespace {

using testing::ElementsAre;

std::vector<std::size_t> get_partition_sizes(const Scenario& scenario) {
  std::vector<std::size_t> sizes;
  for (const RobotPartition& partition : divide_robots(scenario)) {
    sizes.push_back(partition.robots.size());
  }
  return sizes;
}

TEST(RobotPartitionsTest, DividesEachSiteEvenlyWithItsJoiningRobots) {
  Scenario scenario{.sites = {{"north", 900}, {"empty", 0}, {"south", 10}}};
  scenario.faults.push_back({.kind = FaultKind::kRobotJoin, .site = 2, .count = 5});
  EXPECT_THAT(get_partition_sizes(scenario), ElementsAre(300, 300, 300, 15));
  EXPECT_THAT(assign_partitions(scenario, divide_robots(scenario), 2), ElementsAre(1, 0, 1, 0));
}

TEST(RobotPartitionsTest, CountsTheBytesOfVideoOnTheWire) {
  Scenario scenario{.sites = {{"north", 120}}};
  scenario.control.observation_bytes = 20'000;
  EXPECT_THAT(get_partition_sizes(scenario), ElementsAre(40, 40, 40));
  scenario.control.codec = Codec::kVideo;
  EXPECT_THAT(get_partition_sizes(scenario), ElementsAre(120));
}

TEST(RobotPartitionsTest, KeepsAnAccessPointWithLimitedAirtimeWhole) {
  Scenario scenario{.sites = {{"north", 60, 25}}};
  scenario.control.observation_bytes = 65536;
  EXPECT_THAT(get_partition_sizes(scenario), ElementsAre(15, 15, 15, 15));
  scenario.wifi.access_point_mbit_s = 300;
  EXPECT_THAT(get_partition_sizes(scenario), ElementsAre(25, 25, 10));
}

}  // namespace
}  // namespace fleetbrain::sim

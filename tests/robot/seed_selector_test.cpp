#include "robot/seed_selector.h"

#include <gtest/gtest.h>

#include <set>

namespace fleetbrain {
namespace {

TEST(SeedSelectorTest, RotatesThroughExactlyTheSeedsThatAnswer) {
  std::vector<Endpoint> seeds;
  for (std::uint16_t port = 1; port <= 5; ++port) {
    seeds.push_back({.port = port});
  }
  SeedSelector selector(seeds, 0);
  std::set<std::uint16_t> selected_ports;
  for (RobotTime now; now < RobotTime{1s}; now += 300ms) {
    for (const std::size_t index : {1, 2, 4}) {
      EXPECT_TRUE(selector.record_answer(now, seeds[index]));
    }
    selector.select_next_seed(now);
    selected_ports.insert(selector.get_endpoint().port);
  }
  EXPECT_EQ(selected_ports, (std::set<std::uint16_t>{2, 3, 5}));
}

}  // namespace
}  // namespace fleetbrain

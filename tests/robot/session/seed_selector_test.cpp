#include "robot/session/seed_selector.h"

#include <gmock/gmock.h>

#include <set>

namespace fleetbrain {
namespace {

std::vector<Endpoint> make_seeds(std::uint16_t seed_count) {
  std::vector<Endpoint> seeds;
  for (std::uint16_t port = 1; port <= seed_count; ++port) {
    seeds.push_back({.port = port});
  }
  return seeds;
}

TEST(SeedSelectorTest, RotatesThroughExactlyTheSeedsThatReply) {
  const std::vector<Endpoint> seeds = make_seeds(5);
  SeedSelector selector(seeds, 0);
  selector.record_reply(RobotTime{-1s}, seeds[0]);
  std::set<std::uint16_t> selected_ports;
  for (RobotTime now; now < RobotTime{1s}; now += 300ms) {
    for (const std::size_t index : {1, 2, 4}) {
      EXPECT_TRUE(selector.record_reply(now, seeds[index]));
    }
    selected_ports.insert(selector.select_call_target().port);
  }
  EXPECT_THAT(selected_ports, testing::ElementsAre(2, 3, 5));
}

TEST(SeedSelectorTest, RotatesTheReferenceBrainWithoutARecentReply) {
  const std::vector<Endpoint> seeds = make_seeds(3);
  SeedSelector selector(seeds, 0);
  selector.record_reply(RobotTime{1ms}, seeds[2]);
  for (const Endpoint& seed : seeds) {
    EXPECT_EQ(selector.select_reference_brain(RobotTime{1s}), seed);
  }
}

TEST(SeedSelectorTest, ReferenceBrainIsNeitherOwnerNorStandby) {
  const std::vector<Endpoint> seeds = make_seeds(3);
  SeedSelector selector(seeds, 0);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(selector.select_reference_brain(RobotTime{1s}, std::span(seeds).first(2)), seeds[2]);
  }
}

TEST(SeedSelectorTest, SkipsASeedThatFellSilentAfterItsReply) {
  const std::vector<Endpoint> seeds = make_seeds(3);
  SeedSelector selector(seeds, 0);
  selector.record_reply(RobotTime{1ms}, seeds[2]);
  selector.record_reply(RobotTime{2ms}, seeds[0]);
  selector.record_silence(seeds[0]);
  EXPECT_EQ(selector.select_reference_brain(RobotTime{3ms}), seeds[2]);
  EXPECT_EQ(selector.select_call_target(), seeds[2]);
  EXPECT_EQ(selector.select_call_target(), seeds[2]);
}

TEST(SeedSelectorTest, ProbesEverySeedAtALimitedRate) {
  SeedSelector selector(make_seeds(20), 7);
  std::multiset<std::uint16_t> probed_ports;
  for (RobotTime now; now < RobotTime{400ms}; now += 10ms) {
    for (const Endpoint& target : selector.select_probe_targets(now)) {
      probed_ports.insert(target.port);
    }
  }
  EXPECT_EQ(probed_ports.size(), 24);
  EXPECT_EQ(std::set(probed_ports.begin(), probed_ports.end()).size(), 20);
}

}  // namespace
}  // namespace fleetbrain

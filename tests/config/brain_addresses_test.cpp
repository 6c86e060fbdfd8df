#include "config/brain_addresses.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

Endpoint make_endpoint(std::uint32_t host_number, std::uint16_t port) {
  return make_ipv4_endpoint(INADDR_LOOPBACK + host_number, port);
}

ResolvedNames make_names(const std::vector<std::uint32_t>& host_numbers) {
  ResolvedNames names;
  for (const std::uint16_t port : std::array<std::uint16_t, 2>{1, 2}) {
    std::vector<Endpoint> endpoints(host_numbers.size());
    std::ranges::transform(host_numbers, endpoints.begin(),
                           [&](std::uint32_t number) { return make_endpoint(number, port); });
    names.emplace("brain:" + std::to_string(port), endpoints);
  }
  return names;
}

ClusterConfig make_named_cluster(const ResolvedNames& names) {
  ClusterConfig cluster{.brains = {{.robot_name = "brain:1", .peer_name = "brain:2"}}};
  apply_resolved_names(names, cluster);
  return cluster;
}

TEST(BrainAddressesTest, EndpointStaysWhileItsNameHasIt) {
  ClusterConfig cluster = make_named_cluster(make_names({2}));
  apply_resolved_names(make_names({1, 2}), cluster);
  EXPECT_EQ(cluster.brains[0].peer_endpoint, make_endpoint(2, 2));
  EXPECT_FALSE(apply_resolved_names(make_names({1, 2}), cluster));
  EXPECT_TRUE(apply_resolved_names(make_names({1}), cluster));
  EXPECT_EQ(cluster.brains[0].peer_endpoint, make_endpoint(1, 2));
}

TEST(BrainAddressesTest, FirstResultIsSelectedAndARotationChangesNothing) {
  ClusterConfig cluster = make_named_cluster(make_names({2, 1}));
  EXPECT_FALSE(apply_resolved_names(make_names({1, 2}), cluster));
  EXPECT_EQ(cluster.brains[0].peer_endpoint, make_endpoint(2, 2));
}

TEST(BrainAddressesTest, ReloadKeepsAnEndpointUnlessItsNameHasLostIt) {
  for (const auto& [names, expected_number] :
       {std::pair(make_names({1, 2}), 2), {ResolvedNames(), 2}, {make_names({1}), 1}}) {
    ClusterConfig cluster = make_named_cluster(names);
    inherit_endpoints(make_named_cluster(make_names({2})), cluster);
    EXPECT_EQ(cluster.brains[0].robot_endpoint, make_endpoint(expected_number, 1));
  }
}

TEST(BrainAddressesTest, RobotEndpointFollowsTheAddressThatAnswers) {
  BrainConfig brain = make_named_cluster(make_names({1, 2})).brains[0];
  EXPECT_FALSE(select_reachable_address(make_endpoint(1, 2), brain));
  EXPECT_TRUE(select_reachable_address(make_endpoint(2, 2), brain));
  EXPECT_EQ(brain.robot_endpoint, make_endpoint(2, 1));
}

}  // namespace
}  // namespace fleetbrain

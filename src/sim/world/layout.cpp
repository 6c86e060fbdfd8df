#include "sim/world/layout.h"

#include <algorithm>
#include <tuple>

#include "placement/site_subset.h"
#include "policy/toy_arm.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim {

std::vector<std::vector<std::uint32_t>> place_replicas(const Scenario& scenario) {
  const BrainSettings& brains = scenario.brains;
  std::vector<std::uint32_t> brain_replica_counts(brains.count);
  std::vector<std::uint32_t> rack_replica_counts(brains.rack_count);
  std::vector<std::vector<std::uint32_t>> placement(scenario.sites.size());
  for (std::vector<std::uint32_t>& members : placement) {
    std::vector<std::uint32_t> rack_member_counts(brains.rack_count);
    const auto get_cost = [&](std::uint32_t brain) {
      const std::uint32_t rack = get_rack(brains, brain);
      return std::tuple(std::ranges::count(members, brain), rack_member_counts[rack],
                        brain_replica_counts[brain], rack_replica_counts[rack]);
    };
    while (members.size() < std::min(brains.replica_count, brains.count)) {
      std::uint32_t best_brain = 0;
      for (std::uint32_t brain = 1; brain < brains.count; ++brain) {
        best_brain = get_cost(brain) < get_cost(best_brain) ? brain : best_brain;
      }
      members.push_back(best_brain);
      ++brain_replica_counts[best_brain];
      ++rack_member_counts[get_rack(brains, best_brain)];
      ++rack_replica_counts[get_rack(brains, best_brain)];
    }
  }
  return placement;
}

ClusterConfig make_cluster_config(const Scenario& scenario) {
  ClusterConfig config;
  config.control = static_cast<const ControlConfig&>(scenario.control);
  config.policy = {scenario.policy.max_batch, toy_arm::get_joints(), scenario.policy.delay};
  for (std::uint32_t brain = 0; brain < scenario.brains.count; ++brain) {
    config.brains.push_back(
        {BrainId{brain}, get_rack(scenario.brains, brain), scenario.brains.worker_count});
  }
  const auto placement = place_replicas(scenario);
  for (std::uint32_t site = 0; site < scenario.sites.size(); ++site) {
    // A TOML integer has 63 bits, and 0 is not a group id.
    const std::uint64_t group_id = make_random(scenario.seed, RandomStream::kGroupId, site)() >> 1;
    SiteConfig& site_config = config.sites.emplace_back();
    site_config.id = SiteId{site};
    site_config.name = scenario.sites[site].name;
    site_config.group_id = group_id | 1;
    site_config.expected_robot_count = scenario.sites[site].robot_count;
    for (const std::uint32_t brain : placement[site]) {
      site_config.replicas.push_back(BrainId{brain});
    }
  }
  return config;
}

RobotIdentity get_identity(const RobotLocation& robot) {
  return {SiteId{robot.site}, RobotId{robot.robot_id}, 0};
}

RobotCredentials make_credentials(const ClusterConfig& config, const SecretKey& cluster_secret,
                                  const RobotLocation& robot) {
  constexpr std::size_t kMaxSeedCount = 8;
  RobotCredentials credentials{get_identity(robot),
                               derive_robot_key(cluster_secret, get_identity(robot))};
  const std::vector<SubsetMember> subset = compute_site_subset(config, SiteId{robot.site});
  const std::size_t brain_count = subset.size();
  const std::size_t seed_count = std::min(kMaxSeedCount, brain_count);
  const std::size_t first_brain =
      make_random(robot.site, RandomStream::kSeedBrains, robot.robot_id).draw_index(brain_count);
  for (std::size_t index = 0; index < seed_count; ++index) {
    const std::size_t brain = (first_brain + index * brain_count / seed_count) % brain_count;
    credentials.seed_endpoints.push_back(config.find_brain(subset[brain].brain_id)->robot_endpoint);
  }
  return credentials;
}

}  // namespace fleetbrain::sim

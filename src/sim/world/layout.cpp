#include "sim/world/layout.h"

#include <algorithm>

#include "config/new_site.h"
#include "ledger/placement/seed_brains.h"
#include "policy/simulated/batch_delay.h"
#include "policy/simulated/toy_arm.h"
#include "sim/scenario/scenario_pools.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim {

BrainConfig make_brain_config(const Scenario& scenario, std::uint32_t brain,
                              const BrainLocation& location) {
  return {.id = BrainId{brain},
          .rack = location.rack,
          .worker_count = get_worker_count(scenario, location.zone),
          .zone = scenario.zones.empty() ? "" : scenario.zones[location.zone].name,
          .pool = get_brain_pool(scenario, brain, location.zone)};
}

ClusterConfig make_cluster_config(const Scenario& scenario) {
  ClusterConfig config;
  for (const std::string& pool : list_pool_names(scenario)) {
    const PolicySettings& policy = get_pool_policy(scenario, pool);
    config.other_pools.try_emplace(pool);
    config.select_pool(pool);
    config.control = static_cast<const ControlConfig&>(get_pool_control(scenario, pool));
    config.policy = {policy.max_batch, rename_joints(scenario, pool, toy_arm::get_joints()),
                     policy.delay, policy.idle_mode};
    config.policy.cache = policy.cache;
    for (const RolloutSettings& rollout : scenario.rollouts) {
      if (rollout.pool == pool) {
        config.policy.model_version = kFirstVersion;
        config.policy.versions[config.policy.model_version] = policy.delay;
        SimulatedPolicyConfig& model = config.policy.versions[rollout.version] =
            scale_batch_delay(policy.delay, rollout.batch_time_factor);
        model.warm_up_time = rollout.warm_up_time;
        if (rollout.effect) {
          model.effect = static_cast<std::uint8_t>(*rollout.effect);
        }
      }
    }
  }
  config.select_pool("");
  const std::vector<BrainLocation> locations = list_initial_brains(scenario);
  for (std::uint32_t brain = 0; brain < locations.size(); ++brain) {
    if (is_listed_brain(scenario, brain)) {
      config.brains.push_back(make_brain_config(scenario, brain, locations[brain]));
    }
  }
  const std::vector<ZoneSettings> zones = list_zones(scenario);
  for (std::uint32_t site = 0; site < scenario.sites.size(); ++site) {
    const SiteSettings& settings = scenario.sites[site];
    const ZoneSettings& home = zones[settings.home_zone];
    ClusterConfig home_config = config;
    std::erase_if(home_config.brains,
                  [&](const BrainConfig& brain) { return brain.zone != home.name; });
    // A TOML integer has 63 bits, and 0 is not a group id.
    const std::uint64_t group_id = make_random(scenario.seed, RandomStream::kGroupId, site)() >> 1;
    config.sites.push_back(
        {SiteId{site}, settings.name, group_id | 1,
         choose_replicas(home_config, std::min(scenario.brains.replica_count, home.brain_count)),
         settings.robot_count, home.name});
  }
  return config;
}

std::vector<std::vector<std::uint32_t>> get_replica_indices(const ClusterConfig& config) {
  std::vector<std::vector<std::uint32_t>> indices;
  for (const SiteConfig& site : config.sites) {
    std::ranges::transform(site.replicas, std::back_inserter(indices.emplace_back()),
                           &BrainId::value);
  }
  return indices;
}

std::vector<std::uint32_t> find_robot_indices(
    const Scenario& scenario, const std::vector<std::pair<SiteId, RobotId>>& robots) {
  std::vector<std::uint32_t> indices;
  const std::vector<RobotLocation> locations = list_robots(scenario);
  for (std::uint32_t index = 0; index < locations.size(); ++index) {
    const std::pair identity(SiteId{locations[index].site}, RobotId{locations[index].robot_id});
    if (std::ranges::count(robots, identity) > 0) {
      indices.push_back(index);
    }
  }
  return indices;
}

RobotIdentity get_identity(const RobotLocation& robot) {
  return {SiteId{robot.site}, RobotId{robot.robot_id}, 0};
}

RobotCredentials make_credentials(const ClusterConfig& config, const SecretKey& cluster_secret,
                                  const RobotLocation& robot, std::uint32_t key_generation) {
  RobotIdentity identity = get_identity(robot);
  identity.key_generation = key_generation;
  return {identity, derive_robot_key(cluster_secret, identity),
          choose_seed_endpoints(config, SiteId{robot.site}, RobotId{robot.robot_id}),
          /*seed_names=*/{}, robot.pool};
}

}  // namespace fleetbrain::sim

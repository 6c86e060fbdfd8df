#include "ledger/placement/seed_brains.h"

#include <algorithm>
#include <tuple>

#include "ledger/placement/site_subset.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxSeedCount = 8;
// Arbitrary, but every simulated history and so every regression seed depends on it.
constexpr std::uint64_t kRandomStream = std::uint64_t{2} << 56;

// A boot needs a majority of the replicas, and every majority has a brain in common with this one.
// No other brain is certain to run.
void add_replica_seeds(const ClusterConfig& config, const SiteConfig& site, std::size_t first_index,
                       std::vector<const BrainConfig*>& seeds) {
  std::vector<const BrainConfig*> replicas;
  replicas.reserve(site.replicas.size());
  for (std::size_t index = 0; index < site.replicas.size(); ++index) {
    replicas.push_back(
        config.find_brain(site.replicas[(first_index + index) % site.replicas.size()]));
  }
  const auto is_seed = [&](const BrainConfig* brain) {
    return std::ranges::count(seeds, brain) > 0;
  };
  std::ranges::stable_sort(replicas, {}, [&](const BrainConfig* brain) {
    return std::pair(brain->zone != site.home_zone, !is_seed(brain));
  });
  replicas.resize((replicas.size() + 1) / 2);
  for (const BrainConfig* replica : replicas) {
    if (is_seed(replica)) {
      continue;
    }
    // It replaces a seed of its own rack if possible, so that the seeds keep their spread.
    const auto is_replaceable = [&](const BrainConfig* seed) {
      return std::ranges::count(replicas, seed) == 0;
    };
    const auto seed = std::ranges::max_element(
        seeds.rbegin(), seeds.rend(), {}, [&](const BrainConfig* candidate) {
          return std::tuple(is_replaceable(candidate), candidate->rack == replica->rack,
                            std::ranges::count(seeds, candidate->rack, &BrainConfig::rack));
        });
    if (seeds.size() < kMaxSeedCount) {
      seeds.push_back(replica);
    } else {
      *seed = replica;
    }
  }
}

}  // namespace

std::vector<const BrainConfig*> choose_seed_brains(const ClusterConfig& config, SiteId site_id,
                                                   RobotId robot_id) {
  const SiteConfig& site = *config.find_site(site_id);
  std::vector<const BrainConfig*> brains;
  for (const SubsetMember& member : compute_site_subset(config, site_id)) {
    if (const BrainConfig* brain = config.find_brain(member.brain_id);
        brain->zone == site.home_zone) {
      brains.push_back(brain);
    }
  }
  // In this order, equal steps visit every rack that is at least one step long.
  std::ranges::stable_sort(brains, {}, &BrainConfig::rack);
  const std::size_t first_index =
      Random(site_id.value, kRandomStream | robot_id.value).draw_index(brains.size());
  std::vector<const BrainConfig*> seeds(std::min(kMaxSeedCount, brains.size()));
  for (std::size_t index = 0; index < seeds.size(); ++index) {
    seeds[index] = brains[(first_index + index * brains.size() / seeds.size()) % brains.size()];
  }
  // The steps can miss every other rack if one rack holds nearly all of the subset.
  const auto is_in_other_rack = [rack = seeds.front()->rack](const BrainConfig* brain) {
    return brain->rack != rack;
  };
  if (const auto other = std::ranges::find_if(brains, is_in_other_rack);
      other != brains.end() && std::ranges::none_of(seeds, is_in_other_rack)) {
    seeds.back() = *other;
  }
  add_replica_seeds(config, site, first_index, seeds);
  return seeds;
}

std::vector<Endpoint> choose_seed_endpoints(const ClusterConfig& config, SiteId site_id,
                                            RobotId robot_id) {
  const std::vector<const BrainConfig*> seeds = choose_seed_brains(config, site_id, robot_id);
  std::vector<Endpoint> endpoints(seeds.size());
  std::ranges::transform(seeds, endpoints.begin(), &BrainConfig::robot_endpoint);
  return endpoints;
}

}  // namespace fleetbrain

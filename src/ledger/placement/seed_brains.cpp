#include "ledger/placement/seed_brains.h"

#include <algorithm>

#include "ledger/placement/site_subset.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxSeedCount = 8;
// Arbitrary, but every simulated history and so every regression seed depends on it.
constexpr std::uint64_t kRandomStream = std::uint64_t{2} << 56;

}  // namespace

std::vector<const BrainConfig*> choose_seed_brains(const ClusterConfig& config, SiteId site_id,
                                                   RobotId robot_id) {
  std::vector<const BrainConfig*> brains;
  for (const SubsetMember& member : compute_site_subset(config, site_id)) {
    brains.push_back(config.find_brain(member.brain_id));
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

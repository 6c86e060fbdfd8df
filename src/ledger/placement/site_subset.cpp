#include "ledger/placement/site_subset.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

// The brains of a zone form a ring on which the racks alternate. The sites that may use it take
// consecutive arcs, in proportion to their robots, that together wind around the ring kLayerCount
// times.
namespace fleetbrain {
namespace {

constexpr double kLayerCount = 5;
// The robots of a failed brain need this many others to absorb them at high load.
constexpr std::size_t kMinSubsetSize = 40;

std::vector<BrainId> build_ring(const std::vector<const BrainConfig*>& brains) {
  std::map<std::uint32_t, double> rack_sizes;
  for (const BrainConfig* brain : brains) {
    rack_sizes[brain->rack] += 1;
  }
  std::map<std::uint32_t, double> rack_positions;
  std::vector<std::tuple<double, std::uint32_t, BrainId>> order;
  order.reserve(brains.size());
  for (const BrainConfig* brain : brains) {
    const double position = rack_positions[brain->rack]++ + 0.5;
    order.emplace_back(position / rack_sizes[brain->rack], brain->rack, brain->id);
  }
  std::ranges::sort(order);
  std::vector<BrainId> ring(order.size());
  std::ranges::transform(order, ring.begin(), [](const auto& entry) { return get<2>(entry); });
  return ring;
}

void add_zone_arc(const ClusterConfig& config, SiteId site_id,
                  const std::vector<const BrainConfig*>& brains,
                  std::map<BrainId, double>& weights) {
  const std::vector<BrainId> ring = build_ring(brains);
  double total_demand = 0;
  double preceding_demand = 0;
  double site_demand = 0;
  for (const SiteConfig& site : config.sites) {
    const double demand =
        config.is_zone_allowed(site, brains.front()->zone) ? get_site_weight(site) : 0;
    total_demand += demand;
    preceding_demand += site.id < site_id ? demand : 0;
    site_demand += site.id == site_id ? demand : 0;
  }
  const double scale = kLayerCount * static_cast<double>(ring.size()) / total_demand;
  const double arc_begin = preceding_demand * scale;
  const double arc_end = arc_begin + site_demand * scale;
  const auto first_index = static_cast<std::size_t>(arc_begin);
  const std::size_t end_index =
      std::max(static_cast<std::size_t>(std::ceil(arc_end)), first_index + kMinSubsetSize);
  for (std::size_t index = first_index; index < end_index; ++index) {
    const auto position = static_cast<double>(index);
    weights[ring[index % ring.size()]] +=
        std::max(0.0, std::min(arc_end, position + 1) - std::max(arc_begin, position));
  }
}

}  // namespace

std::vector<SubsetMember> compute_site_subset(const ClusterConfig& config, SiteId site_id) {
  std::map<std::string_view, std::vector<const BrainConfig*>> zones;
  for (const BrainConfig& brain : config.brains) {
    zones[brain.zone].push_back(&brain);
  }
  const SiteConfig* site = config.find_site(site_id);
  std::map<BrainId, double> weights;
  for (const auto& [zone, brains] : zones) {
    if (site != nullptr && config.is_zone_allowed(*site, zone)) {
      add_zone_arc(config, site_id, brains, weights);
    }
  }
  std::vector<SubsetMember> subset;
  subset.reserve(weights.size());
  for (const auto& [brain_id, weight] : weights) {
    subset.push_back({brain_id, weight});
  }
  return subset;
}

}  // namespace fleetbrain

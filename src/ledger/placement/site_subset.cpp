#include "ledger/placement/site_subset.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

// The brains form a ring on which the racks alternate. The sites take consecutive arcs, in
// proportion to their robots, that together wind around the ring kLayerCount times.
namespace fleetbrain {
namespace {

constexpr double kLayerCount = 5;
// The robots of a failed brain need this many others to absorb them at high load.
constexpr std::size_t kMinSubsetSize = 40;

std::vector<BrainId> build_ring(const ClusterConfig& config) {
  std::map<std::uint32_t, double> rack_sizes;
  for (const BrainConfig& brain : config.brains) {
    rack_sizes[brain.rack] += 1;
  }
  std::map<std::uint32_t, double> rack_positions;
  std::vector<std::tuple<double, std::uint32_t, BrainId>> order;
  order.reserve(config.brains.size());
  for (const BrainConfig& brain : config.brains) {
    const double position = rack_positions[brain.rack]++ + 0.5;
    order.emplace_back(position / rack_sizes[brain.rack], brain.rack, brain.id);
  }
  std::ranges::sort(order);
  std::vector<BrainId> ring(order.size());
  std::ranges::transform(order, ring.begin(), [](const auto& entry) { return get<2>(entry); });
  return ring;
}

}  // namespace

std::vector<SubsetMember> compute_site_subset(const ClusterConfig& config, SiteId site_id) {
  const std::vector<BrainId> ring = build_ring(config);
  double total_demand = 0;
  double preceding_demand = 0;
  double site_demand = 0;
  for (const SiteConfig& site : config.sites) {
    const double demand = std::max(site.expected_robot_count, 1U);
    total_demand += demand;
    preceding_demand += site.id < site_id ? demand : 0;
    site_demand += site.id == site_id ? demand : 0;
  }
  if (ring.empty() || site_demand == 0) {
    return {};
  }
  const double scale = kLayerCount * static_cast<double>(ring.size()) / total_demand;
  const double arc_begin = preceding_demand * scale;
  const double arc_end = arc_begin + site_demand * scale;
  const auto first_index = static_cast<std::size_t>(arc_begin);
  const std::size_t end_index =
      std::max(static_cast<std::size_t>(std::ceil(arc_end)), first_index + kMinSubsetSize);
  std::map<BrainId, double> weights;
  for (std::size_t index = first_index; index < end_index; ++index) {
    const auto position = static_cast<double>(index);
    weights[ring[index % ring.size()]] +=
        std::max(0.0, std::min(arc_end, position + 1) - std::max(arc_begin, position));
  }
  std::vector<SubsetMember> subset;
  subset.reserve(weights.size());
  for (const auto& [brain_id, weight] : weights) {
    subset.push_back({brain_id, weight});
  }
  return subset;
}

}  // namespace fleetbrain

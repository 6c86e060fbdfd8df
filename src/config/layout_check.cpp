#include "config/layout_check.h"

#include <fmt/format.h>

#include <map>

namespace fleetbrain {
namespace {

std::string describe_rack(const std::string& zone, std::uint32_t rack) {
  return zone.empty() ? fmt::format("rack {}", rack)
                      : fmt::format("rack {} of zone {}", rack, zone);
}

void check_quorum(const ClusterConfig& cluster, const SiteConfig& site,
                  std::vector<std::string>& warnings) {
  const std::size_t tolerated_count = (site.replicas.size() - 1) / 2;
  std::map<std::pair<std::string, std::uint32_t>, std::size_t> rack_counts;
  std::size_t remote_count = 0;
  for (const BrainId id : site.replicas) {
    const BrainConfig& brain = *cluster.find_brain(id);
    ++rack_counts[{brain.zone, brain.rack}];
    remote_count += brain.zone != site.home_zone ? 1 : 0;
  }
  const auto [rack, count] =
      *std::ranges::max_element(rack_counts, {}, [](const auto& entry) { return entry.second; });
  if (tolerated_count == 0) {
    warnings.push_back(
        fmt::format("site {} has fewer than 3 replicas, so it tolerates no failure", site.name));
  } else if (count > tolerated_count) {
    warnings.push_back(fmt::format("site {} loses its quorum if {} fails", site.name,
                                   describe_rack(rack.first, rack.second)));
  }
  if (remote_count > tolerated_count) {
    warnings.push_back(
        fmt::format("site {} loses its quorum if its WAN fails: {} of its {} replicas are outside "
                    "its home_zone",
                    site.name, remote_count, site.replicas.size()));
  } else if (remote_count > 0 && remote_count == tolerated_count) {
    warnings.push_back(
        fmt::format("site {} tolerates no failure of a replica while its WAN is out", site.name));
  }
}

void check_zones(const ClusterConfig& cluster, const SiteConfig& site,
                 std::vector<std::string>& warnings) {
  if (!site.home_zone.empty() &&
      std::ranges::count(cluster.brains, site.home_zone, &BrainConfig::zone) == 1) {
    warnings.push_back(fmt::format(
        "site {} has one brain in its home_zone, without which no robot boots or has a standby",
        site.name));
  }
  for (const std::string& zone : site.overflow_zones.value_or(std::vector<std::string>{})) {
    const auto owner = std::ranges::find(cluster.sites, zone, &SiteConfig::home_zone);
    if (zone != site.home_zone && owner != cluster.sites.end()) {
      warnings.push_back(fmt::format(
          "site {} may overflow into zone {}, and so take a share of site {}'s home_zone",
          site.name, zone, owner->name));
    }
  }
}

// A pool without listed brains is left to those that join it.
void check_pools(const ClusterConfig& cluster, const SiteConfig& site,
                 std::vector<std::string>& warnings) {
  for (const std::string& pool : cluster.list_pool_names()) {
    const auto home_count = std::ranges::count_if(cluster.brains, [&](const BrainConfig& brain) {
      return brain.pool == pool && brain.zone == site.home_zone;
    });
    if (home_count < 2 && std::ranges::count(cluster.brains, pool, &BrainConfig::pool) > 0) {
      warnings.push_back(fmt::format(
          "pool {} has {} of its brains in the home_zone of site {}, and needs 2 so that "
          "its robots there have a standby",
          format_pool_name(pool), home_count, site.name));
    }
  }
}

}  // namespace

std::vector<std::string> list_layout_warnings(const ClusterConfig& cluster,
                                              const SiteConfig& site) {
  std::vector<std::string> warnings;
  check_quorum(cluster, site, warnings);
  check_zones(cluster, site, warnings);
  if (cluster.has_named_pools()) {
    check_pools(cluster, site, warnings);
  }
  return warnings;
}

}  // namespace fleetbrain

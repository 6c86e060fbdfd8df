#include "config/new_site.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <tuple>

#include "config/config_file.h"
#include "protocol/keys.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

std::size_t get_default_replica_count(std::size_t brain_count) {
  return brain_count >= 5 ? 5 : (brain_count >= 3 ? 3 : 1);
}

// Without a request, it is the default zone if that has brains, or else the only zone.
Result<std::string> choose_home_zone(const ClusterConfig& cluster, const std::string& site_name,
                                     const std::optional<std::string>& requested_zone) {
  std::set<std::string> zones;
  for (const BrainConfig& brain : cluster.brains) {
    zones.insert(brain.zone);
  }
  std::string zone = requested_zone.value_or(zones.size() == 1 ? *zones.begin() : "");
  if (zones.contains(zone)) {
    return zone;
  }
  zones.erase("");
  return Error{fmt::format(
      "site {} needs a home zone that has listed brains, one of: {}", site_name,
      zones.empty() ? "(no brain has a zone)" : fmt::to_string(fmt::join(zones, ", ")))};
}

}  // namespace

std::vector<BrainId> choose_replicas(const ClusterConfig& cluster, std::size_t replica_count) {
  std::map<BrainId, std::size_t> brain_replica_counts;
  for (const SiteConfig& site : cluster.sites) {
    for (const BrainId id : site.replicas) {
      ++brain_replica_counts[id];
    }
  }
  std::map<std::uint32_t, std::size_t> rack_replica_counts;
  for (const BrainConfig& brain : cluster.brains) {
    rack_replica_counts[brain.rack] += brain_replica_counts[brain.id];
  }
  std::map<std::uint32_t, std::size_t> rack_member_counts;  // Of the new site.
  std::vector<BrainConfig> candidates = cluster.brains;
  std::vector<BrainId> replicas;
  while (replicas.size() < replica_count) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const BrainConfig& brain) {
      return std::tuple(rack_member_counts[brain.rack], brain_replica_counts[brain.id],
                        rack_replica_counts[brain.rack]);
    });
    ++rack_member_counts[best->rack];
    replicas.push_back(best->id);
    candidates.erase(best);
  }
  return replicas;
}

Result<SiteConfig> make_new_site(const ClusterConfig& cluster, const std::string& name,
                                 std::uint32_t expected_robot_count, std::size_t replica_count,
                                 const std::optional<std::string>& home_zone) {
  RETURN_IF_ERROR(validate_name(name));
  if (cluster.find_site(name) != nullptr) {
    return Error{fmt::format("site \"{}\" already exists", name)};
  }
  const auto zone = choose_home_zone(cluster, name, home_zone);
  RETURN_IF_ERROR(zone);
  ClusterConfig home = cluster;
  std::erase_if(home.brains, [&](const BrainConfig& brain) { return brain.zone != *zone; });
  if (replica_count > home.brains.size()) {
    return Error{fmt::format("{} replicas need as many brains, but there are {}{}", replica_count,
                             home.brains.size(), zone->empty() ? "" : " in zone " + *zone)};
  }
  if (replica_count == 0) {
    replica_count = get_default_replica_count(home.brains.size());
  }
  SiteId id{};
  for (const SiteConfig& site : cluster.sites) {
    id = std::max(id, SiteId{site.id.value + 1});
  }
  std::vector<BrainId> replicas = choose_replicas(home, replica_count);
  std::ranges::sort(replicas);
  return SiteConfig{id,
                    name,
                    SecureRandom(generate_secret_key()).draw_integer(),
                    std::move(replicas),
                    expected_robot_count,
                    *zone};
}

SiteId draw_site_id(const ClusterConfig& cluster) {
  // Above the ids of make_new_site, and within the range that every release parses.
  constexpr std::uint32_t kFirstId = 10'000;
  constexpr std::uint32_t kIdCount = 990'000;
  SecureRandom random(generate_secret_key());
  while (true) {
    const SiteId id{kFirstId + static_cast<std::uint32_t>(random.draw_integer() % kIdCount)};
    if (cluster.find_site(id) == nullptr) {
      return id;
    }
  }
}

}  // namespace fleetbrain

#pragma once

#include <map>
#include <optional>
#include <set>

#include "brain/request_context.h"
#include "protocol/cluster_secrets.h"

namespace fleetbrain {

// What a BrainCore tells its PacketShards: which packets they discard without opening them.
struct ShardSettings {
  std::optional<std::set<SiteId>> site_ids;  // Absent for all sites.
  std::map<RobotKey, std::uint32_t> min_key_generations;
  Duration max_packet_age = Duration::max();
  bool is_at_packet_limit = false;  // Copies of requests are discarded.

  // Whether the robot's site has been removed, or its key has been revoked.
  [[nodiscard]] bool is_obsolete(const RobotIdentity& identity) const {
    const auto entry =
        min_key_generations.find(make_robot_key(identity.site_id, identity.robot_id));
    return (site_ids && !site_ids->contains(identity.site_id)) ||
           (entry != min_key_generations.end() &&
            get_ledger_key_generation(identity) < entry->second);
  }
  friend bool operator==(const ShardSettings&, const ShardSettings&) = default;
};

}  // namespace fleetbrain

#pragma once

#include <array>

#include "config/cluster_config.h"
#include "support/common/host_names.h"

namespace fleetbrain {

struct BrainAddressField {
  std::string_view key;
  std::string BrainConfig::*name;
  Endpoint BrainConfig::*endpoint;
  std::vector<Endpoint> BrainConfig::*candidates;
  bool is_tcp;
};

inline constexpr std::array<BrainAddressField, 3> kBrainAddressFields = {{
    {"robot_address", &BrainConfig::robot_name, &BrainConfig::robot_endpoint,
     &BrainConfig::robot_candidates, false},
    {"peer_address", &BrainConfig::peer_name, &BrainConfig::peer_endpoint,
     &BrainConfig::peer_candidates, true},
    {"api_address", &BrainConfig::api_name, &BrainConfig::api_endpoint,
     &BrainConfig::api_candidates, true},
}};

// Returns the address as it is configured, with its host name if it has one.
std::string format_brain_address(const BrainConfig& brain, const BrainAddressField& field);

// Returns the addresses that have a host name.
std::vector<std::string> list_brain_names(const ClusterConfig& cluster);
// Returns those of them that have resolved.
ResolvedNames get_resolved_names(const ClusterConfig& cluster);
// An endpoint stays while its name has it, is absent or has failed. Returns whether `cluster` has
// changed.
bool apply_resolved_names(const ResolvedNames& names, ClusterConfig& cluster);
// Applies the same rule to the endpoints in `previous` of a reloaded `cluster`.
void inherit_endpoints(const ClusterConfig& previous, ClusterConfig& cluster);
// For a brain that answers at `peer_endpoint`: selects that IP address in each name that has it.
// Returns whether `brain` has changed.
bool select_reachable_address(const Endpoint& peer_endpoint, BrainConfig& brain);
// For a brain that listens for robots at `listen_address`, as format_endpoint writes it: selects
// that address if the name in its robot_address has it, or notes a wildcard. Returns whether
// `brain` has changed.
bool select_robot_address(std::string_view listen_address, BrainConfig& brain);

}  // namespace fleetbrain

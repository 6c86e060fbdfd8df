#pragma once

#include <array>

#include "config/cluster_config.h"
#include "support/common/host_names.h"

namespace fleetbrain {

struct BrainAddressField {
  std::string_view key;
  std::string BrainConfig::*name;
  Endpoint BrainConfig::*endpoint;
  bool is_tcp;
};

inline constexpr std::array<BrainAddressField, 3> kBrainAddressFields = {{
    {"robot_address", &BrainConfig::robot_name, &BrainConfig::robot_endpoint, false},
    {"peer_address", &BrainConfig::peer_name, &BrainConfig::peer_endpoint, true},
    {"api_address", &BrainConfig::api_name, &BrainConfig::api_endpoint, true},
}};

// Returns the address as it is configured, with its host name if it has one.
std::string format_brain_address(const BrainConfig& brain, const BrainAddressField& field);

// Returns the addresses that have a host name.
std::vector<std::string> list_brain_names(const ClusterConfig& cluster);
// Returns those of them that have resolved.
ResolvedNames get_resolved_names(const ClusterConfig& cluster);
// A name that is absent or has failed keeps its endpoint. Returns whether an endpoint has changed.
bool apply_resolved_names(const ResolvedNames& names, ClusterConfig& cluster);

}  // namespace fleetbrain

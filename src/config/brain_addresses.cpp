#include "config/brain_addresses.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace fleetbrain {
namespace {

// Calls visit(name, endpoint, candidates) for each address that has a host name.
void visit_named_addresses(auto& cluster, const auto& visit) {
  for (auto& brain : cluster.brains) {
    for (const BrainAddressField& field : kBrainAddressFields) {
      if (!(brain.*field.name).empty()) {
        visit(brain.*field.name, brain.*field.endpoint, brain.*field.candidates);
      }
    }
  }
}

}  // namespace

std::string format_brain_address(const BrainConfig& brain, const BrainAddressField& field) {
  return (brain.*field.name).empty() ? format_endpoint(brain.*field.endpoint) : brain.*field.name;
}

std::vector<std::string> list_brain_names(const ClusterConfig& cluster) {
  std::vector<std::string> names;
  visit_named_addresses(cluster, [&](const std::string& name, const Endpoint&,
                                     const std::vector<Endpoint>&) { names.push_back(name); });
  return names;
}

ResolvedNames get_resolved_names(const ClusterConfig& cluster) {
  ResolvedNames names;
  visit_named_addresses(cluster, [&](const std::string& name, const Endpoint&,
                                     const std::vector<Endpoint>& candidates) {
    if (!candidates.empty()) {
      names.emplace(name, candidates);
    }
  });
  return names;
}

bool apply_resolved_names(const ResolvedNames& names, ClusterConfig& cluster) {
  bool has_changed = false;
  visit_named_addresses(
      cluster, [&](const std::string& name, Endpoint& endpoint, std::vector<Endpoint>& candidates) {
        if (const auto entry = names.find(name);
            entry != names.end() && entry->second &&
            !std::ranges::is_permutation(*entry->second, candidates)) {
          candidates = *entry->second;
          endpoint = std::ranges::count(candidates, endpoint) > 0 ? endpoint : candidates.front();
          has_changed = true;
        }
      });
  return has_changed;
}

void inherit_endpoints(const ClusterConfig& previous, ClusterConfig& cluster) {
  const ResolvedNames names = get_resolved_names(cluster);
  std::map<std::string, std::pair<Endpoint, std::vector<Endpoint>>> previous_addresses;
  visit_named_addresses(previous, [&](const std::string& name, const Endpoint& endpoint,
                                      const std::vector<Endpoint>& candidates) {
    previous_addresses[name] = {endpoint, candidates};
  });
  visit_named_addresses(
      cluster, [&](const std::string& name, Endpoint& endpoint, std::vector<Endpoint>& candidates) {
        std::tie(endpoint, candidates) = previous_addresses[name];
      });
  apply_resolved_names(names, cluster);
  for (BrainConfig& brain : cluster.brains) {
    const BrainConfig* previous_brain = previous.find_brain(brain.id);
    brain.listens_on_all_addresses =
        previous_brain != nullptr && previous_brain->listens_on_all_addresses;
  }
}

bool select_reachable_address(const Endpoint& peer_endpoint, BrainConfig& brain) {
  if (peer_endpoint == brain.peer_endpoint) {
    return false;
  }
  for (const BrainAddressField& field : kBrainAddressFields) {
    for (const Endpoint& candidate : brain.*field.candidates) {
      if (candidate.address == peer_endpoint.address) {
        brain.*field.endpoint = candidate;
      }
    }
  }
  return peer_endpoint == brain.peer_endpoint;
}

bool select_robot_address(std::string_view listen_address, BrainConfig& brain) {
  const bool is_wildcard =
      listen_address.starts_with("0.0.0.0:") || listen_address.starts_with("[::]:");
  const bool has_changed =
      std::exchange(brain.listens_on_all_addresses, is_wildcard) != is_wildcard;
  for (const Endpoint& candidate : brain.robot_candidates) {
    if (format_endpoint(candidate) == listen_address) {
      return std::exchange(brain.robot_endpoint, candidate) != candidate || has_changed;
    }
  }
  return has_changed;
}

}  // namespace fleetbrain

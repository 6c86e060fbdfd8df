#include "config/brain_addresses.h"

#include <utility>

namespace fleetbrain {
namespace {

// Calls visit(name, endpoint) for each address that has a host name.
void visit_named_addresses(auto& cluster, const auto& visit) {
  for (auto& brain : cluster.brains) {
    for (const BrainAddressField& field : kBrainAddressFields) {
      if (!(brain.*field.name).empty()) {
        visit(brain.*field.name, brain.*field.endpoint);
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
  visit_named_addresses(cluster,
                        [&](const std::string& name, const Endpoint&) { names.push_back(name); });
  return names;
}

ResolvedNames get_resolved_names(const ClusterConfig& cluster) {
  ResolvedNames names;
  visit_named_addresses(cluster, [&](const std::string& name, const Endpoint& endpoint) {
    if (endpoint != Endpoint{}) {
      names.emplace(name, endpoint);
    }
  });
  return names;
}

bool apply_resolved_names(const ResolvedNames& names, ClusterConfig& cluster) {
  bool has_changed = false;
  visit_named_addresses(cluster, [&](const std::string& name, Endpoint& endpoint) {
    if (const auto entry = names.find(name);
        entry != names.end() && entry->second && *entry->second != endpoint) {
      endpoint = *entry->second;
      has_changed = true;
    }
  });
  return has_changed;
}

}  // namespace fleetbrain

#include "robot/seed_refresher.h"

#include <algorithm>

namespace fleetbrain {

std::optional<std::vector<Endpoint>> SeedRefresher::poll_endpoints(RobotTime now, bool is_urgent) {
  const std::optional<ResolvedNames> names = names_.poll_names(now.time_since_epoch(), is_urgent);
  if (!names) {
    return std::nullopt;
  }
  for (const auto& [name, result] : *names) {
    if (result) {
      named_endpoints_[name] = *result;
    }
  }
  std::vector<Endpoint> endpoints = initial_endpoints_;
  for (const auto& entry : named_endpoints_) {
    for (const Endpoint& endpoint : entry.second) {
      if (std::ranges::count(endpoints, endpoint) == 0) {
        endpoints.push_back(endpoint);
      }
    }
  }
  if (std::ranges::is_permutation(endpoints, endpoints_)) {
    return std::nullopt;
  }
  endpoints_ = std::move(endpoints);
  return endpoints_;
}

}  // namespace fleetbrain

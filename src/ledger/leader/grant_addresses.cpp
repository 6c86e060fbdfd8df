#include "ledger/leader/grant_addresses.h"

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

namespace fleetbrain {
namespace {

// Sorted, so that the order is the same for all brains on the same networks.
std::vector<Endpoint> list_robot_endpoints(const BrainConfig& brain) {
  if (!brain.listens_on_all_addresses || brain.robot_candidates.empty()) {
    return {brain.robot_endpoint};
  }
  std::vector<Endpoint> endpoints = brain.robot_candidates;
  std::ranges::sort(endpoints);
  return endpoints;
}

// The lower the result, the longer the common prefix.
std::array<std::uint8_t, 16> compute_address_distance(const Endpoint& left, const Endpoint& right) {
  std::array<std::uint8_t, 16> distance{};
  std::ranges::transform(left.address, right.address, distance.begin(),
                         std::bit_xor<std::uint8_t>());
  return distance;
}

}  // namespace

std::optional<Endpoint> find_lease_endpoint(const GrantAuthority& authority,
                                            const BrainConfig& brain, const proto::Lease& lease) {
  for (const Endpoint& endpoint : list_robot_endpoints(brain)) {
    if (authority.compute_fingerprint(endpoint) == lease.grant_fingerprint()) {
      return endpoint;
    }
  }
  return std::nullopt;
}

Endpoint choose_grant_endpoint(const BrainConfig& brain, const std::optional<Endpoint>& reference,
                               std::size_t skipped_count) {
  const std::vector<Endpoint> endpoints = list_robot_endpoints(brain);
  const auto nearest = std::ranges::min_element(endpoints, {}, [&](const Endpoint& endpoint) {
    return compute_address_distance(endpoint, reference.value_or(brain.robot_endpoint));
  });
  return endpoints[(nearest - endpoints.begin() + skipped_count) % endpoints.size()];
}

}  // namespace fleetbrain

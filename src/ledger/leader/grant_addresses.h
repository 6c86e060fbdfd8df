#pragma once

#include <optional>

#include "config/cluster_config.h"
#include "proto/site_state.pb.h"
#include "protocol/grant.h"

// A brain can listen on several addresses, of which a robot may reach only some. A lease's
// fingerprint records which one its grant names.
namespace fleetbrain {

// Returns std::nullopt if the lease's grant names no present address of `brain`.
std::optional<Endpoint> find_lease_endpoint(const GrantAuthority& authority,
                                            const BrainConfig& brain, const proto::Lease& lease);

// Returns the address of `brain` that has the longest prefix in common with `reference`, and
// otherwise its robot_endpoint. With `skipped_count`, it returns that many addresses later.
Endpoint choose_grant_endpoint(const BrainConfig& brain, const std::optional<Endpoint>& reference,
                               std::size_t skipped_count);

}  // namespace fleetbrain

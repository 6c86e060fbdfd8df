#pragma once

#include <cstddef>
#include <memory>

#include "brain/brain_environment.h"
#include "config/config_file.h"
#include "fleetbrain/policy.h"
#include "policy/python/isolated_file_system.h"

namespace fleetbrain {

// The simulated policy reads no image, so it gets no decoder.
DecodingLimits get_decoding_limits(const ConfigFile& config, BrainId brain_id);

// Creates the policy of one worker. Does not block: Policy::warm_up makes any connection.
Result<std::unique_ptr<Policy>> create_policy(const ConfigFile& config, BrainId brain_id,
                                              std::size_t worker_index,
                                              const IsolationSettings& isolation);

// False if the policies that were created for `old_config` would have to be replaced.
bool can_update_policy(const ConfigFile& old_config, const ConfigFile& new_config,
                       BrainId brain_id);

// Applies the reloadable settings of `config`. May be called while the policy computes.
void update_policy(Policy& policy, const ClusterConfig& config);

}  // namespace fleetbrain

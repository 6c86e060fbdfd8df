#pragma once

#include <cstddef>
#include <memory>

#include "brain/brain_status.h"
#include "config/config_file.h"
#include "fleetbrain/policy.h"

namespace fleetbrain {

// Creates one version's policy for one worker. Does not block: Policy::warm_up makes any
// connection. A policy's process cannot read or write `hidden_directories`.
std::unique_ptr<Policy> create_policy(const ConfigFile& config, BrainId brain_id,
                                      const std::vector<std::filesystem::path>& hidden_directories,
                                      const std::string& version, std::size_t worker_index);

// Fails if a policy that was created for `old_config` would have to be replaced.
Result<> check_policy_update(const ConfigFile& old_config, const ConfigFile& new_config,
                             BrainId brain_id, const LoadedModel& model);

// Applies the reloadable settings of `config`. May be called while the policy computes.
void update_policy(Policy& policy, const ClusterConfig& config, std::string_view version);

}  // namespace fleetbrain

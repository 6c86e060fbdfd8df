#pragma once

#include <cstddef>
#include <memory>
#include <mutex>

#include "brain/brain_environment.h"
#include "config/config_file.h"
#include "fleetbrain/policy.h"
#include "policy/python/isolated_file_system.h"

namespace fleetbrain {

// The simulated policy reads no image, so it gets no decoder.
DecodingLimits get_decoding_limits(const ConfigFile& config, BrainId brain_id);

// Creates the workers' policies from the newest configuration. Thread-safe.
class PolicyFactory {
 public:
  PolicyFactory(ConfigFile config, BrainId brain_id, IsolationSettings isolation)
      : config_(std::move(config)), brain_id_(brain_id), isolation_(std::move(isolation)) {}

  void update_config(const ConfigFile& config);
  // Does not block: Policy::warm_up makes any connection. An empty `version` is the file's.
  Result<std::unique_ptr<Policy>> create_policy(std::size_t worker_index,
                                                const std::string& version);

 private:
  std::mutex mutex_;
  ConfigFile config_;
  BrainId brain_id_;
  IsolationSettings isolation_;
};

// False if the policies of `version` that were created for `old_config` would have to be replaced.
bool can_update_policy(ConfigFile old_config, ConfigFile new_config, BrainId brain_id,
                       const std::string& version);

}  // namespace fleetbrain

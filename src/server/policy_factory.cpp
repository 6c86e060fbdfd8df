#include "server/policy_factory.h"

#include "policy/simulated_policy.h"
#include "protocol/keys.h"

namespace fleetbrain {

Result<std::unique_ptr<Policy>> create_policy(const ConfigFile& config, BrainId /*brain_id*/,
                                              std::size_t /*worker_index*/) {
  const std::uint64_t random_seed = SecureRandom(generate_secret_key()).draw_integer();
  return {std::make_unique<SimulatedPolicy>(config.cluster.policy.simulated, random_seed)};
}

void update_policy(Policy& policy, const ClusterConfig& config) {
  if (auto* simulated_policy = dynamic_cast<SimulatedPolicy*>(&policy)) {
    simulated_policy->update_config(config.policy.simulated);
  }
}

}  // namespace fleetbrain

#include "server/policy_factory.h"

#include "policy/images/image_decoding_policy.h"
#include "policy/openpi/openpi_policy.h"
#include "policy/python/python_policy.h"
#include "policy/simulated/simulated_policy.h"
#include "protocol/keys.h"
#include "server/memory_limit.h"
#include "support/common/default_name.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

void log_output(std::size_t worker_index, std::string_view text) {
  log_event(LogLevel::kInfo, "policy_output",
            {{"worker_index", static_cast<std::int64_t>(worker_index)}, {"text", text}});
}

// Without the servers of other brains.
ModelAdapter select_own_settings(ModelAdapter settings, BrainId brain_id) {
  std::erase_if(settings.openpi.servers,
                [&](const auto& entry) { return entry.first != brain_id; });
  return settings;
}

}  // namespace

std::unique_ptr<Policy> create_policy(const ConfigFile& config, BrainId brain_id,
                                      const std::vector<std::filesystem::path>& hidden_directories,
                                      const std::string& version, std::size_t worker_index) {
  const ModelAdapter& adapter = config.adapter.get_adapter(version);
  const std::size_t image_budget_bytes =
      compute_image_budget(read_memory_limit(), config.cluster.find_brain(brain_id)->worker_count);
  if (adapter.kind == PolicyKind::kPython) {
    return std::make_unique<ImageDecodingPolicy>(
        std::make_unique<PythonPolicy>(
            adapter.python, config.cluster, config.path.parent_path(), brain_id, worker_index,
            std::bind_front(log_output, worker_index), hidden_directories),
        image_budget_bytes);
  }
  if (adapter.kind == PolicyKind::kOpenpi) {
    return std::make_unique<ImageDecodingPolicy>(
        std::make_unique<OpenpiPolicy>(adapter.openpi,
                                       adapter.openpi.servers.at(brain_id).at(worker_index),
                                       config.cluster.policy.joints.size()),
        image_budget_bytes);
  }
  const std::uint64_t random_seed = SecureRandom(generate_secret_key()).draw_integer();
  return std::make_unique<SimulatedPolicy>(config.cluster.policy.get_simulated(version),
                                           random_seed);
}

Result<> check_policy_update(const ConfigFile& old_config, const ConfigFile& new_config,
                             BrainId brain_id, const LoadedModel& model) {
  const PolicyConfig& old_policy = old_config.cluster.policy;
  const PolicyConfig& new_policy = new_config.cluster.policy;
  const std::string name(decode_default_name(model.version));
  if (!new_policy.has_version(model.version)) {
    return model.is_required
               ? Error{"version " + name + " is in use, so its removal needs a restart"}
               : Result<>();
  }
  const ModelAdapter& adapter = old_config.adapter.get_adapter(model.version);
  // A Python policy is warmed up only for the batch sizes of the configuration that created it.
  if ((adapter.kind == PolicyKind::kPython && new_policy.max_batch > old_policy.max_batch) ||
      (adapter.kind != PolicyKind::kSimulated && old_policy.joints != new_policy.joints) ||
      select_own_settings(adapter, brain_id) !=
          select_own_settings(new_config.adapter.get_adapter(model.version), brain_id)) {
    return Error{"a change to the kind, settings, servers or joints of the loaded version " + name +
                 ", or a higher max_batch of a Python policy, needs a restart; `model rollout` of "
                 "a new version needs none"};
  }
  return {};
}

void update_policy(Policy& policy, const ClusterConfig& config, std::string_view version) {
  if (auto* simulated_policy = dynamic_cast<SimulatedPolicy*>(&policy)) {
    simulated_policy->update_config(config.policy.get_simulated(version));
  }
}

}  // namespace fleetbrain

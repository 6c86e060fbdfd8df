#include "server/policy_factory.h"

#include "policy/openpi/openpi_policy.h"
#include "policy/python/python_policy.h"
#include "policy/simulated/simulated_policy.h"
#include "policy/simulated/simulated_video.h"
#include "protocol/keys.h"
#include "server/decoding_pool.h"
#include "server/memory_limit.h"
#include "support/common/process.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

void log_output(std::size_t worker_index, std::string_view text) {
  log_event(LogLevel::kInfo, "policy_output",
            {{"worker_index", static_cast<std::int64_t>(worker_index)}, {"text", text}});
}

// Without the servers of other brains, and the settings of other versions.
AdapterSettings select_own_settings(AdapterSettings settings, BrainId brain_id) {
  std::erase_if(settings.openpi.deployment.servers,
                [&](const auto& entry) { return entry.first != brain_id; });
  settings.versions.clear();
  return settings;
}

}  // namespace

DecodingLimits get_decoding_limits(const ConfigFile& config, BrainId brain_id) {
  if (config.adapter.kind == PolicyKind::kSimulated) {
    return has_picture_log() ? DecodingLimits{.decoder_count = 2, .max_picture_bytes = SIZE_MAX}
                             : DecodingLimits{};
  }
  return compute_decoding_limits(read_memory_limit(), count_usable_cores(),
                                 config.cluster.find_brain(brain_id)->worker_count);
}

void PolicyFactory::update_config(const ConfigFile& config) {
  const std::lock_guard lock(mutex_);
  config_ = config;
}

Result<std::unique_ptr<Policy>> PolicyFactory::create_policy(std::size_t worker_index,
                                                             const std::string& version) {
  const std::lock_guard lock(mutex_);
  if (!version.empty() && !config_.select_version(version)) {
    return Error{"the configuration file no longer declares version " + version};
  }
  const AdapterSettings& adapter = config_.adapter;
  if (adapter.kind == PolicyKind::kPython) {
    return {std::make_unique<PythonPolicy>(
        adapter.python, config_.cluster, config_.path.parent_path(), brain_id_, worker_index,
        std::bind_front(log_output, worker_index), isolation_,
        get_decoding_limits(config_, brain_id_).max_batch_bytes)};
  }
  if (adapter.kind == PolicyKind::kOpenpi) {
    const OpenpiDeployment& deployment = adapter.openpi.deployment;
    const OpenpiServer& server = deployment.servers.at(brain_id_).at(worker_index);
    std::unique_ptr<ServerProcess> process;
    if (!deployment.command.empty()) {
      process = std::make_unique<ServerProcess>(
          make_worker_command(deployment.command, config_.path.parent_path(), brain_id_,
                              worker_index, isolation_),
          server, std::bind_front(log_output, worker_index));
    }
    return {std::make_unique<OpenpiPolicy>(
        adapter.openpi, server, config_.cluster.policy.joints.size(), std::move(process))};
  }
  const std::uint64_t random_seed = SecureRandom(generate_secret_key()).draw_integer();
  return {std::make_unique<SimulatedPolicy>(config_.cluster.policy.simulated, random_seed)};
}

bool can_update_policy(ConfigFile old_config, ConfigFile new_config, BrainId brain_id,
                       const std::string& version) {
  // A model without a name can get one.
  if (!version.empty() &&
      !(old_config.select_version(version) && new_config.select_version(version))) {
    return false;
  }
  // A Python policy is warmed up only for the batch sizes of the configuration that created it.
  if (old_config.adapter.kind == PolicyKind::kPython &&
      new_config.cluster.policy.max_batch > old_config.cluster.policy.max_batch) {
    return false;
  }
  // BrainCore::update_config requires this of every policy.
  if (old_config.cluster.policy.joints.size() != new_config.cluster.policy.joints.size()) {
    return false;
  }
  return old_config.cluster.policy.cache == new_config.cluster.policy.cache &&
         select_own_settings(old_config.adapter, brain_id) ==
             select_own_settings(new_config.adapter, brain_id) &&
         (old_config.adapter.kind == PolicyKind::kSimulated ||
          old_config.cluster.policy.joints == new_config.cluster.policy.joints);
}

}  // namespace fleetbrain

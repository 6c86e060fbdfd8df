#include "server/server_config.h"

#include <fmt/format.h>

#include "config/brain_addresses.h"
#include "config/certificate.h"
#include "config/cluster_secret_file.h"
#include "config/secrets.h"
#include "policy/simulated/toy_arm.h"
#include "server/policy_factory.h"
#include "support/common/check.h"

namespace fleetbrain {

Result<ServerConfig> load_server_config(const std::filesystem::path& config_path) {
  return add_server_secrets(load_config_file(config_path));
}

Result<ServerConfig> add_server_secrets(Result<ConfigFile> file) {
  RETURN_IF_ERROR(file);
  const auto cluster_secrets = load_cluster_secrets(file->get_secrets_directory());
  RETURN_IF_ERROR(cluster_secrets);
  const auto tokens = load_api_tokens(file->get_secrets_directory());
  RETURN_IF_ERROR(tokens);

  ServerConfig config{*std::move(file), *cluster_secrets};
  if (config.file.cluster.policy.joints.empty()) {
    config.file.cluster.policy.joints = toy_arm::get_joints();
  }
  config.tokens = TokenSet(*tokens);
  config.digests = compute_file_digests(config.file, &*tokens);
  config.digests.emplace(kClusterSecretFileName, compute_secrets_digest(*cluster_secrets));
  // A brain on a loopback address needs no certificate.
  if (const auto time =
          read_certificate_expiry(config.file.get_secrets_directory() / kCertificateFileName)) {
    config.certificate_expiry_time = *time;
  }
  return config;
}

Result<> check_own_names(const ClusterConfig& cluster, const BrainConfig& brain) {
  const bool has_remote_peer = std::ranges::any_of(cluster.brains, [](const BrainConfig& peer) {
    return peer.peer_endpoint != Endpoint{} && !is_loopback(peer.peer_endpoint);
  });
  for (const BrainAddressField& field : kBrainAddressFields) {
    const std::string& name = brain.*field.name;
    if (brain.*field.endpoint == Endpoint{}) {
      return Error{fmt::format("this brain's own {}={} does not resolve", field.key, name)};
    }
    // Debian's installer maps a host's own name to 127.0.1.1.
    if (!name.empty() && has_remote_peer && is_loopback(brain.*field.endpoint) &&
        !name.starts_with("localhost:")) {
      return Error{
          fmt::format("this brain's own {}={} resolves to {}, which other machines cannot reach; "
                      "correct /etc/hosts",
                      field.key, name, format_endpoint(brain.*field.endpoint))};
    }
  }
  return {};
}

Result<> check_reloadable(const ServerConfig& old_config, const ServerConfig& new_config,
                          BrainId brain_id) {
  const BrainConfig& old_brain = *old_config.file.cluster.find_brain(brain_id);
  const BrainConfig* new_brain = new_config.file.cluster.find_brain(brain_id);
  if (new_brain == nullptr) {
    return Error{fmt::format("brain {} has been removed; stop it with SIGTERM", brain_id.value)};
  }
  const auto is_changed = [&](const BrainAddressField& field) {
    return format_brain_address(*new_brain, field) != format_brain_address(old_brain, field);
  };
  if (new_brain->worker_count != old_brain.worker_count ||
      std::ranges::any_of(kBrainAddressFields, is_changed)) {
    return Error{fmt::format("a change to the workers or addresses of brain {} needs a restart",
                             brain_id.value)};
  }
  if (!can_update_policy(old_config.file, new_config.file, brain_id)) {
    return Error{
        "a change to the kind, settings, servers or joints of the policy, or a higher max_batch of "
        "a Python policy, needs a restart"};
  }
  for (const SiteConfig& old_site : old_config.file.cluster.sites) {
    const SiteConfig* same_name = new_config.file.cluster.find_site(old_site.name);
    const SiteConfig* same_id = new_config.file.cluster.find_site(old_site.id);
    if ((same_name != nullptr && same_name->id != old_site.id) ||
        (same_id != nullptr && same_id->group_id != old_site.group_id)) {
      return Error{fmt::format(
          "the id and group_id of site {} identify its ledger and must not change", old_site.name)};
    }
  }
  // The isolated workers' view and the ledger's records use the directory of the start.
  const auto get_directory = [](const ServerConfig& config) {
    return (config.file.get_secrets_directory() / "").lexically_normal();
  };
  if (get_directory(new_config) != get_directory(old_config)) {
    return Error{"a change to secrets_directory needs a restart"};
  }
  if (new_config.cluster_secrets != old_config.cluster_secrets) {
    return Error{"a change to the cluster secret needs a restart"};
  }
  return {};
}

}  // namespace fleetbrain

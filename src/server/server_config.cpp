#include "server/server_config.h"

#include <fmt/format.h>

#include "config/brain_addresses.h"
#include "config/certificate.h"
#include "config/cluster_secret_file.h"
#include "config/pools.h"
#include "config/secrets.h"
#include "policy/simulated/toy_arm.h"
#include "server/policy_factory.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain {
namespace {

Result<> adopt_joining_servers(const std::string& table_name, const BrainConfig& brain,
                               OpenpiDeployment& deployment) {
  if (deployment.joining_servers.size() != brain.worker_count) {
    return Error{
        fmt::format("{}.openpi.joining_servers: expected one URL for each of {} workers, found {}",
                    table_name, brain.worker_count, deployment.joining_servers.size())};
  }
  deployment.servers[brain.id] = deployment.joining_servers;
  return {};
}

Result<> check_same_joints(const std::vector<JointSpecification>& joints,
                           const std::vector<JointSpecification>& cluster_joints) {
  const auto [joint, cluster_joint] = std::ranges::mismatch(joints, cluster_joints);
  if (joint == joints.end() && cluster_joint == cluster_joints.end()) {
    return {};
  }
  return Error{fmt::format(
      "cannot join: the {} [[policy.joints]] of this brain differ from the cluster's {}, first at "
      "joint {}",
      joints.size(), cluster_joints.size(),
      quote_toml_string(joint != joints.end() ? joint->name : cluster_joint->name))};
}

// Replaces all of file.cluster but its policy.
Result<> apply_description(const JoinedCluster& joined, ConfigFile& file) {
  auto described =
      parse_unresolved_config_file(joined.description.config_text(), "the cluster's configuration");
  RETURN_IF_ERROR(described);
  ClusterConfig& cluster = described->cluster;
  const BrainConfig& brain = joined.brain;
  if (const auto pool = resolve_pool_name(cluster, format_pool_name(brain.pool)); !pool) {
    return Error{"cannot join: " + pool.error().message};
  }
  // The policy of another pool could have the same joints, and would run the wrong model.
  if (!file.cluster.has_pool(brain.pool)) {
    return Error{fmt::format("cannot join: {} has no [pools.{}.policy] table", file.path.string(),
                             brain.pool)};
  }
  file.select_pool(brain.pool);
  cluster.select_pool(brain.pool);
  RETURN_IF_ERROR(check_same_joints(file.cluster.policy.joints, cluster.policy.joints));
  if (file.adapter.kind == PolicyKind::kSimulated &&
      std::ranges::count(joined.description.simulated_pools(), brain.pool) == 0) {
    return Error{R"(cannot join: policy.kind is "simulated", and the cluster's is not)"};
  }
  if (cluster.find_brain(brain.id) != nullptr) {
    return Error{fmt::format("cannot join with id={}: a [[brains]] table has it", brain.id.value)};
  }
  if (file.adapter.kind == PolicyKind::kOpenpi) {
    RETURN_IF_ERROR(adopt_joining_servers("policy", brain, file.adapter.openpi.deployment));
    for (auto& [version, settings] : file.adapter.versions) {
      RETURN_IF_ERROR(adopt_joining_servers("policy.versions." + version, brain, settings.openpi));
    }
  }
  cluster.policy = file.cluster.policy;
  cluster.joined_brain = brain;
  file.cluster = std::move(cluster);
  return {};
}

}  // namespace

Result<ServerConfig> load_server_config(const ConfigSource& source) {
  const auto text = read_file(source.path, kMaxTomlFileBytes);
  RETURN_IF_ERROR(text);
  Result<ConfigFile> file = parse_server_file(*text, source);
  RETURN_IF_ERROR(file);
  apply_resolved_names(resolve_names(list_brain_names(file->cluster)), file->cluster);
  return add_server_secrets(std::move(file), source);
}

Result<ConfigFile> parse_server_file(std::string_view text, const ConfigSource& source) {
  Result<ConfigFile> file = source.joined ? parse_joining_config_file(text, source.path)
                                          : parse_unresolved_config_file(text, source.path);
  RETURN_IF_ERROR(file);
  const auto add_default_joints = [](PolicyConfig& policy) {
    if (policy.joints.empty()) {
      policy.joints = toy_arm::get_joints();
    }
  };
  add_default_joints(file->cluster.policy);
  for (auto& [name, pool] : file->cluster.other_pools) {
    add_default_joints(pool.policy);
  }
  if (source.joined) {
    RETURN_IF_ERROR(apply_description(*source.joined, *file));
  } else if (const BrainConfig* brain =
                 source.listed_id ? file->cluster.find_brain(*source.listed_id) : nullptr) {
    file->select_pool(brain->pool);
  }
  return file;
}

Result<ServerConfig> add_server_secrets(Result<ConfigFile> file, const ConfigSource& source) {
  RETURN_IF_ERROR(file);
  const auto cluster_secrets = load_cluster_secrets(file->get_secrets_directory());
  RETURN_IF_ERROR(cluster_secrets);
  const auto tokens = source.joined ? parse_api_tokens(source.joined->description.tokens_text(),
                                                       "the cluster's tokens")
                                    : load_api_tokens(file->get_secrets_directory());
  RETURN_IF_ERROR(tokens);

  ServerConfig config{*std::move(file), *cluster_secrets};
  config.tokens_text = render_api_tokens(*tokens);
  config.description_digest = source.joined ? source.joined->description.digest() : "";
  config.tokens = TokenSet(*tokens);
  config.digests = compute_file_digests(config.file, &*tokens);
  if (source.joined) {
    // Its own file may have only [policy], so it states the listed brains' file that it follows.
    config.digests["fleetbrain.toml"] = source.joined->description.file_digest();
  }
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
                          BrainId brain_id, const std::string& model_version) {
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
  if (new_brain->pool != old_brain.pool) {
    return Error{fmt::format("a change to the pool of brain {} needs a restart", brain_id.value)};
  }
  if (!can_update_policy(old_config.file, new_config.file, brain_id, model_version)) {
    return Error{
        "a change to the kind, version, settings, servers or joints of the policy, or a higher "
        "max_batch of a Python policy, needs a restart"};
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

#pragma once

#include <filesystem>
#include <memory>

#include "api/token_set.h"
#include "config/config_file.h"
#include "config/file_digests.h"
#include "protocol/cluster_secrets.h"

namespace fleetbrain {

// Everything that a brain reads at its start and on SIGHUP.
struct ServerConfig {
  ConfigFile file;  // With the default joints filled in.
  ClusterSecrets cluster_secrets;
  TokenSet tokens;
  FileDigests digests;
  std::optional<std::chrono::sys_seconds> certificate_expiry_time;
};

Result<ServerConfig> load_server_config(const std::filesystem::path& config_path);
// The part of load_server_config that follows load_config_file. It does not use the resolver.
Result<ServerConfig> add_server_secrets(Result<ConfigFile> file);

// Fails unless each host name of `brain` has resolved to an address that other machines can use.
Result<> check_own_names(const ClusterConfig& cluster, const BrainConfig& brain);

// Fails if a running brain cannot change from `old_config` to `new_config`.
Result<> check_reloadable(const ServerConfig& old_config, const ServerConfig& new_config,
                          BrainId brain_id);

}  // namespace fleetbrain

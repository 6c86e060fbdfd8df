#pragma once

#include <filesystem>
#include <memory>

#include "api/token_set.h"
#include "config/config_file.h"
#include "config/file_digests.h"
#include "proto/peer.pb.h"
#include "protocol/cluster_secrets.h"

namespace fleetbrain {

// Everything that a brain reads at its start and on SIGHUP.
struct ServerConfig {
  ConfigFile file;  // With the default joints filled in.
  ClusterSecrets cluster_secrets;
  TokenSet tokens;
  FileDigests digests;
  std::optional<std::chrono::sys_seconds> certificate_expiry_time;
  std::string tokens_text;         // As render_api_tokens writes them.
  std::uint32_t reload_count = 0;  // Since the brain started.
  std::string description_digest;  // Of a joined brain's ClusterDescription.
};

// What a joined brain has in addition to its file.
struct JoinedCluster {
  BrainConfig brain;
  proto::ClusterDescription description;
};

// Where a brain's configuration comes from. A joined brain takes only [server], [api] and its
// pool's [policy] from its file, and the tokens from a listed brain too.
struct ConfigSource {
  std::filesystem::path path;
  std::optional<JoinedCluster> joined;
  std::optional<BrainId> listed_id;  // Of the listed brain, whose pool is selected.
};

Result<ServerConfig> load_server_config(const ConfigSource& source);
// The parts of load_server_config before and after the host names are resolved. `text` is the
// file's.
Result<ConfigFile> parse_server_file(std::string_view text, const ConfigSource& source);
Result<ServerConfig> add_server_secrets(Result<ConfigFile> file, const ConfigSource& source);

// Fails unless each host name of `brain` has resolved to an address that other machines can use.
Result<> check_own_names(const ClusterConfig& cluster, const BrainConfig& brain);

// Fails if a brain that runs `model_version` cannot change from `old_config` to `new_config`.
Result<> check_reloadable(const ServerConfig& old_config, const ServerConfig& new_config,
                          BrainId brain_id, const std::string& model_version = {});

}  // namespace fleetbrain

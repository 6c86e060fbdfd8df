#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "config/adapter_settings.h"
#include "config/cluster_config.h"
#include "fleetbrain/result.h"
#include "support/http/http_server_settings.h"
#include "support/logging/log.h"

// The configuration file of docs/reference/configuration.md.
namespace fleetbrain {

inline constexpr std::uint32_t kMaxListedId = 1'000'000;  // Of a brain, rack or site in the file.

// The settings that only the server process reads.
struct ServerSettings {
  // As written in the file; see ConfigFile::get_secrets_directory.
  std::filesystem::path secrets_directory = "secrets";
  LogLevel log_level = LogLevel::kInfo;
  // The longest time from SIGTERM to exit.
  Duration drain_timeout = 20s;
  // A connection to a peer is replaced if it makes no progress for this long.
  Duration peer_timeout = 750ms;
  HttpServerSettings api;
};

struct ConfigFile {
  // With empty cluster.policy.joints, the server uses the joints of the simulated arm.
  ClusterConfig cluster;
  ServerSettings server;
  AdapterSettings adapter;  // Of the selected pool.
  // Where the file was loaded from.
  std::filesystem::path path;
  std::string digest;                                     // compute_text_digest of the loaded text.
  std::map<std::string, AdapterSettings> other_adapters;  // Of cluster.other_pools.

  // Requires cluster.has_pool(name).
  void select_pool(const std::string& name) {
    other_adapters[cluster.pool_name] = std::move(adapter);
    adapter = std::move(other_adapters[name]);
    other_adapters.erase(name);
    cluster.select_pool(name);
  }
  // Makes the selected pool's policy that of `version`. Returns false if it lacks that version.
  bool select_version(const std::string& version) {
    if (const auto entry = cluster.policy.versions.find(version);
        entry != cluster.policy.versions.end()) {
      cluster.policy.model_version = version;
      cluster.policy.simulated = entry->second;
    }
    if (const auto entry = adapter.versions.find(version); entry != adapter.versions.end()) {
      adapter.python.command = entry->second.python_command;
      adapter.openpi.deployment = entry->second.openpi;
    }
    return cluster.policy.model_version == version;
  }
  [[nodiscard]] std::filesystem::path get_secrets_directory() const {
    return path.parent_path() / server.secrets_directory;
  }
};

// An error names the file, the line and the key. Blocks on the resolver for host names. A brain's
// name that does not resolve is no error.
Result<ConfigFile> load_config_file(const std::filesystem::path& path);
Result<ConfigFile> parse_config_file(std::string_view text, const std::filesystem::path& path);
// Leaves the brains' host names unresolved, and so does not block.
Result<ConfigFile> parse_unresolved_config_file(std::string_view text,
                                                const std::filesystem::path& path);

// For a brain that joins, whose file needs no [[brains]] table. Does not block either.
Result<ConfigFile> parse_joining_config_file(std::string_view text,
                                             const std::filesystem::path& path);

// Checks the name of a site or a token. A valid name needs no escaping in a URL or a metric label.
Result<> validate_name(std::string_view name);

// Returns commented TOML that parse_config_file reads back as `config`, but for its adapters.
std::string render_config_file(const ConfigFile& config);
// Returns one [[sites]] table, which can be appended to a configuration file.
std::string render_site(const SiteConfig& site);

}  // namespace fleetbrain

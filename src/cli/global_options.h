#pragma once

#include <string>

#include "config/config_file.h"
#include "fleetbrain/result.h"

namespace fleetbrain {

// The options that every command accepts. An empty string means that the option was not given.
struct GlobalOptions {
  std::string config_path;
  std::string api_url;
  std::string token_path;
  std::string ca_path;
  std::string reason;
  double timeout_s = 15;
  bool is_json = false;
};

// Returns --config, or else ./fleetbrain.toml if it exists, or else
// /etc/fleetbrain/fleetbrain.toml.
std::filesystem::path get_config_path(const GlobalOptions& options);
Result<ConfigFile> load_config(const GlobalOptions& options);

// The Error lists the configured sites.
Result<SiteConfig> find_site(const ConfigFile& config, std::string_view name);
Result<BrainConfig> find_brain(const ConfigFile& config, BrainId id);

}  // namespace fleetbrain

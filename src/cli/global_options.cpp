#include "cli/global_options.h"

#include <fmt/format.h>

namespace fleetbrain {

std::filesystem::path get_config_path(const GlobalOptions& options) {
  if (!options.config_path.empty()) {
    return options.config_path;
  }
  // `sudo -u` can keep a working directory that the user cannot search.
  std::error_code error;
  return std::filesystem::exists("fleetbrain.toml", error) ? "fleetbrain.toml"
                                                           : "/etc/fleetbrain/fleetbrain.toml";
}

Result<ConfigFile> load_config(const GlobalOptions& options) {
  const std::filesystem::path path = get_config_path(options);
  if (options.config_path.empty() && !std::filesystem::exists(path)) {
    return Error{"neither ./fleetbrain.toml nor " + path.string() +
                 " exists; pass --config, or create a cluster with `fleetbrain init`"};
  }
  return load_config_file(path);
}

Result<SiteConfig> find_site(const ConfigFile& config, std::string_view name) {
  if (const SiteConfig* site = config.cluster.find_site(name)) {
    return *site;
  }
  std::vector<std::string_view> names;
  names.reserve(config.cluster.sites.size());
  for (const SiteConfig& site : config.cluster.sites) {
    names.push_back(site.name);
  }
  return Error{fmt::format("{} has no site \"{}\"; its sites are: {}", config.path.string(), name,
                           fmt::join(names, ", "))};
}

Result<BrainConfig> find_brain(const ConfigFile& config, BrainId id) {
  if (const BrainConfig* brain = config.cluster.find_brain(id)) {
    return *brain;
  }
  return Error{fmt::format("{}: no [[brains]] table has id={}", config.path.string(), id.value)};
}

}  // namespace fleetbrain

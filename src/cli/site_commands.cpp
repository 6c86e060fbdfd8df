#include <fmt/format.h>

#include "cli/command.h"
#include "cli/output.h"
#include "config/new_site.h"
#include "config/secrets.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

struct SiteArguments {
  std::string site;
  std::uint32_t expected_robot_count = 0;
  std::size_t replica_count = 0;  // 0 selects the default.
  std::optional<std::string> home_zone;
  std::vector<std::string> overflow_zones;
};

// Appends to the file's text, which keeps the operator's comments.
Result<> append_site(const std::filesystem::path& path, const SiteConfig& site) {
  auto text = read_file(path);
  RETURN_IF_ERROR(text);
  *text += (text->ends_with('\n') ? "" : "\n") + render_site(site);
  RETURN_IF_ERROR(parse_config_file(*text, path));
  return update_file(path, *text);
}

// A token names its sites, so one of a removed site would apply to a new site with that name.
Result<> check_site_has_no_token(const ConfigFile& config, const std::string& site_name) {
  const std::filesystem::path directory = config.get_secrets_directory();
  if (std::error_code error; !std::filesystem::exists(directory / kTokensFileName, error)) {
    return {};
  }
  const auto tokens = load_api_tokens(directory);
  RETURN_IF_ERROR(tokens);
  for (const ApiToken& token : *tokens) {
    if (std::ranges::count(token.sites, site_name) > 0) {
      return Error{fmt::format(
          "the token {0} is for a removed site named {1}; run `fleetbrain token revoke {0}`, or "
          "choose another name",
          token.name, site_name)};
    }
  }
  return {};
}

Result<> run_add(const GlobalOptions& options, const SiteArguments& arguments) {
  const auto lock = lock_file(get_config_path(options));
  RETURN_IF_ERROR(lock);
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  auto site = make_new_site(config->cluster, arguments.site, arguments.expected_robot_count,
                            arguments.replica_count, arguments.home_zone);
  RETURN_IF_ERROR(site);
  if (!arguments.overflow_zones.empty()) {
    site->overflow_zones = arguments.overflow_zones;
  }
  RETURN_IF_ERROR(check_site_has_no_token(*config, site->name));
  site->id = draw_site_id(config->cluster);
  RETURN_IF_ERROR(append_site(config->path, *site));
  Json replicas = Json::array();
  for (const BrainId id : site->replicas) {
    replicas.push_back(id.value);
  }
  print_outcome(
      options, {{"name", site->name}, {"id", site->id.value}, {"replicas", replicas}},
      fmt::format("Added {0} to {1}, with replicas on the brains {2}.\nCopy the file to "
                  "every brain, then run:\n  fleetbrain config reload\n  fleetbrain ledger "
                  "bootstrap {0}",
                  site->name, config->path.string(), format_json(replicas)));
  return {};
}

}  // namespace

void add_site_commands(CLI::App& app, const GlobalOptions& options) {
  const SiteCommandGroup<SiteArguments> group(app, options, "site", "Add a site");
  CLI::App& add = group.add_command("add", "Add a site to the configuration file", run_add);
  add.add_option("--expected-robots", group.get_arguments().expected_robot_count,
                 "An estimate that sizes the site's share of the pool");
  add.add_option("--replicas", group.get_arguments().replica_count, "Ledger replicas [5, 3 or 1]")
      ->check(CLI::Range(1, 9));
  add.add_option("--home-zone", group.get_arguments().home_zone,
                 "The zone of its replicas and robots");
  add.add_option("--overflow-zones", group.get_arguments().overflow_zones,
                 "The other zones that it may use [those that are no site's home]")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace fleetbrain

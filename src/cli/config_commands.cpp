#include <fmt/format.h>

#include <map>

#include "cli/api_client.h"
#include "cli/command.h"
#include "common/check.h"
#include "config/secrets.h"
#include "http/http_server.h"
#include "server/server_config.h"

namespace fleetbrain {
namespace {

std::vector<std::string> collect_warnings(const ClusterConfig& cluster) {
  std::vector<std::string> warnings;
  if (const ControlConfig& control = cluster.control;
      to_seconds(control.horizon) * control.rate_hz < 2) {
    warnings.push_back(fmt::format(
        "horizon_ms={} is less than two periods of rate_hz={}, so one lost chunk can stop an arm",
        to_milliseconds(control.horizon), control.rate_hz));
  }
  for (const SiteConfig& site : cluster.sites) {
    const std::size_t tolerated_count = (site.replicas.size() - 1) / 2;
    std::map<std::uint32_t, std::size_t> rack_counts;
    for (const BrainId id : site.replicas) {
      ++rack_counts[cluster.find_brain(id)->rack];
    }
    const auto [rack, count] =
        *std::ranges::max_element(rack_counts, {}, [](const auto& entry) { return entry.second; });
    if (tolerated_count == 0) {
      warnings.push_back(
          fmt::format("site {} has fewer than 3 replicas, so it tolerates no failure", site.name));
    } else if (count > tolerated_count) {
      warnings.push_back(fmt::format("site {} loses its quorum if rack {} fails", site.name, rack));
    }
  }
  return warnings;
}

Result<> run_check(const GlobalOptions& options) {
  const auto config = load_server_config(get_config_path(options));
  RETURN_IF_ERROR(config);
  const ConfigFile& file = config->file;
  const std::filesystem::path directory = file.get_secrets_directory();
  EventLoop loop;
  RETURN_IF_ERROR(
      HttpServer(loop, file.server.api, {})
          .load_certificate(directory / kCertificateFileName, directory / kPrivateKeyFileName));
  const std::vector<std::string> warnings = collect_warnings(file.cluster);
  std::string text;
  for (const std::string& warning : warnings) {
    text += "warning: " + warning + "\n";
  }
  print_outcome(options,
                {{"brains", file.cluster.brains.size()},
                 {"sites", file.cluster.sites.size()},
                 {"warnings", warnings}},
                fmt::format("{}{} is valid. Brains: {}. Sites: {}.", text, file.path.string(),
                            file.cluster.brains.size(), file.cluster.sites.size()));
  return {};
}

Result<> run_reload(const GlobalOptions& options) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const auto client = ApiClient::create_client(options, *config);
  RETURN_IF_ERROR(client);
  const std::vector<BrainConfig>& brains = config->cluster.brains;
  const auto results = client->call_brains(brains, "POST", "/v1/brain/reload");
  Json failures = Json::array();
  for (std::size_t index = 0; index < brains.size(); ++index) {
    if (!results[index]) {
      failures.push_back(
          {{"id", brains[index].id.value}, {"error", results[index].error().message}});
    }
  }
  const std::size_t reloaded_count = brains.size() - failures.size();
  print_outcome(options, {{"reloaded", reloaded_count}, {"failures", failures}},
                fmt::format("Reloaded {} of {} brains.", reloaded_count, brains.size()));
  if (failures.empty()) {
    return {};
  }
  if (!options.is_json) {
    print_table(failures, {"id", "error"});
  }
  return Error{fmt::format("{} of the brains did not reload", failures.size())};
}

}  // namespace

void add_config_commands(CLI::App& app, const GlobalOptions& options) {
  CLI::App& group = add_command_group(app, "config", "Validate and reload the configuration");
  set_action(*group.add_subcommand("check", "Validate the configuration file and its secrets"),
             [&options] { return run_check(options); });
  set_action(*group.add_subcommand("reload", "Make every brain reload its own copy, like SIGHUP"),
             [&options] { return run_reload(options); });
}

}  // namespace fleetbrain

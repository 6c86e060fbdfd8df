#include <fmt/format.h>

#include <thread>

#include "cli/api_client.h"
#include "cli/brain_query.h"
#include "cli/command.h"
#include "config/brain_addresses.h"
#include "config/certificate.h"
#include "config/cluster_secret_file.h"
#include "config/layout_check.h"
#include "config/secrets.h"
#include "config/time_text.h"
#include "server/cluster_join.h"
#include "server/server_config.h"
#include "support/common/check.h"
#include "support/http/http_server.h"

namespace fleetbrain {
namespace {

std::vector<std::string> collect_warnings(const ClusterConfig& cluster) {
  std::vector<std::string> warnings;
  for (const std::string& pool : cluster.list_pool_names()) {
    if (const ControlConfig control = cluster.get_pool(pool).control;
        to_seconds(control.horizon) * control.rate_hz < 2) {
      warnings.push_back(
          fmt::format("{}horizon_ms={} is less than two periods of rate_hz={}, so one lost chunk "
                      "can stop an arm",
                      pool.empty() ? "" : "pool " + pool + ": ", to_milliseconds(control.horizon),
                      control.rate_hz));
    }
  }
  const ResolvedNames resolved_names = get_resolved_names(cluster);
  for (const std::string& name : list_brain_names(cluster)) {
    if (!resolved_names.contains(name)) {
      warnings.push_back(fmt::format("the address {} does not resolve", name));
    }
  }
  for (const SiteConfig& site : cluster.sites) {
    std::ranges::move(list_layout_warnings(cluster, site), std::back_inserter(warnings));
  }
  return warnings;
}

Result<> run_check(const GlobalOptions& options) {
  const auto config = load_server_config({get_config_path(options)});
  RETURN_IF_ERROR(config);
  const ConfigFile& file = config->file;
  const std::filesystem::path directory = file.get_secrets_directory();
  EventLoop loop;
  // With the configured max_connections, it would warn about this process's open file limit.
  RETURN_IF_ERROR(
      HttpServer(loop, {.max_connections = 1}, {})
          .load_certificate(directory / kCertificateFileName, directory / kPrivateKeyFileName));
  const auto expiry_time = read_certificate_expiry(directory / kCertificateFileName);
  RETURN_IF_ERROR(expiry_time);
  if (*expiry_time < read_utc_clock()) {
    return Error{fmt::format("{} expired at {}, so clients refuse it; renew it",
                             (directory / kCertificateFileName).string(),
                             format_utc_time(*expiry_time))};
  }
  std::vector<std::string> warnings = collect_warnings(file.cluster);
  const auto tokens = load_api_tokens(directory);
  RETURN_IF_ERROR(tokens);
  for (const ApiToken& token : *tokens) {
    for (const std::string& site_name : token.sites) {
      if (file.cluster.find_site(site_name) == nullptr) {
        warnings.push_back(fmt::format("the token {} is for site {}, which does not exist",
                                       token.name, site_name));
      }
    }
  }
  if (*expiry_time < read_utc_clock() + std::chrono::days(30)) {
    warnings.push_back(
        fmt::format("{} expires at {}", kCertificateFileName, format_utc_time(*expiry_time)));
  }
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

// The operator's host needs no tokens.toml.
Result<FileDigests> load_local_digests(const ConfigFile& config) {
  const std::filesystem::path directory = config.get_secrets_directory();
  if (std::error_code error; !std::filesystem::exists(directory / kTokensFileName, error)) {
    return compute_file_digests(config, nullptr);
  }
  const auto tokens = load_api_tokens(directory);
  RETURN_IF_ERROR(tokens);
  return compute_file_digests(config, &*tokens);
}

// Fails unless the brain has reloaded files with `expected_digests`. For a file that has no entry
// there, the first brain's digest is added.
Result<> check_reload(const Result<Json>& status, FileDigests& expected_digests) {
  RETURN_IF_ERROR(status);
  std::vector<std::string> file_names;
  for (const auto& [file_name, digest] : status->at("digests").get<FileDigests>()) {
    if (expected_digests.try_emplace(file_name, digest).first->second != digest) {
      file_names.push_back(file_name);
    }
  }
  if (std::ranges::count(file_names, kTokensFileName) > 0) {
    std::erase(file_names, kTokenNamesDigestKey);
  }
  if (!file_names.empty()) {
    return Error{fmt::format("it has a different {}; distribute the files and reload again",
                             fmt::join(file_names, " and "))};
  }
  return {};
}

// Joined brains poll the listed ones. Waits until each has `expected_digests`, and has reloaded
// since `earlier_brains` or left. Adds the others to `failures`, and returns the number of all.
Result<std::size_t> wait_for_joined_brains(const GlobalOptions& options, const ConfigFile& config,
                                           const Json& earlier_brains,
                                           FileDigests& expected_digests, Json& failures) {
  // One poll can go to a listed brain that has stopped answering.
  const BrainTime deadline = read_brain_clock() + 4 * kClusterPollInterval;
  for (Progress progress;; std::this_thread::sleep_for(kClusterPollInterval / 8)) {
    const auto brains = query_joined_brains(options, config);
    RETURN_IF_ERROR(brains);
    Json pending = Json::array();
    for (Json brain : *brains) {
      brain.at("digests").erase(kClusterSecretFileName);  // Only a restart changes it.
      const bool is_unchanged = std::ranges::any_of(earlier_brains, [&](const Json& earlier) {
        return earlier.at("id") == brain.at("id") && earlier.at("reloads") == brain.at("reloads");
      });
      if (is_unchanged || !check_reload(brain, expected_digests)) {
        pending.push_back(
            {{"id", brain.at("id")},
             {"error",
              "this joined brain has not followed; see reload_failed or join_refused in "
              "its log"}});
      }
    }
    if (pending.empty() || read_brain_clock() >= deadline) {
      failures.insert(failures.end(), pending.begin(), pending.end());
      return brains->size();
    }
    progress.update_text(fmt::format("waiting for {} joined brains", pending.size()));
  }
}

Result<> run_reload(const GlobalOptions& options) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const auto client = ApiClient::create_client(options, *config);
  RETURN_IF_ERROR(client);
  auto expected_digests = load_local_digests(*config);
  RETURN_IF_ERROR(expected_digests);
  const std::vector<BrainConfig>& brains = config->cluster.brains;
  const auto joined_brains = query_joined_brains(options, *config);
  RETURN_IF_ERROR(joined_brains);
  const auto results = client->call_brains(brains, "POST", "/v1/brain/reload");
  Json failures = Json::array();
  for (std::size_t index = 0; index < brains.size(); ++index) {
    if (const Result<> result = check_reload(results[index], *expected_digests); !result) {
      failures.push_back({{"id", brains[index].id.value}, {"error", result.error().message}});
    }
  }
  std::size_t brain_count = brains.size();
  if (failures.empty()) {
    const auto joined_count =
        wait_for_joined_brains(options, *config, *joined_brains, *expected_digests, failures);
    RETURN_IF_ERROR(joined_count);
    brain_count += *joined_count;
  }
  const std::size_t reloaded_count = brain_count - failures.size();
  print_outcome(options, {{"reloaded", reloaded_count}, {"failures", failures}},
                fmt::format("Reloaded {} of {} brains.", reloaded_count, brain_count));
  if (failures.empty()) {
    return {};
  }
  if (!options.is_json) {
    print_table(failures, {"id", "error"});
  }
  return Error{fmt::format("{} of the brains did not load the current files", failures.size())};
}

}  // namespace

void add_config_commands(CLI::App& app, const GlobalOptions& options) {
  CLI::App& group = add_command_group(app, "config", "Validate and reload the configuration");
  set_action(*group.add_subcommand("check", "Validate the configuration file and its secrets"),
             [&options] { return run_check(options); });
  set_action(*group.add_subcommand("reload",
                                   "Make every brain reload, and verify that it has these files"),
             [&options] { return run_reload(options); });
}

}  // namespace fleetbrain

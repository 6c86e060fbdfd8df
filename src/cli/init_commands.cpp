#include <fmt/format.h>

#include <map>

#include "cli/command.h"
#include "cli/output.h"
#include "config/brain_addresses.h"
#include "config/new_site.h"
#include "config/secrets.h"
#include "ledger/replica/offline.h"
#include "server/data_directory.h"
#include "storage/rocksdb_disk.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

struct InitArguments {
  std::string directory;
  std::size_t brain_count = 3;
  std::vector<std::string> hosts;
  std::vector<std::string> sites = {"main"};
  std::size_t replica_count = 0;  // 0 selects the default.
  std::uint32_t rack_count = 5;
  std::uint32_t base_port = 7400;
};

struct BootstrapArguments {
  BrainId brain_id;
  std::string data_directory;
  std::vector<std::string> sites;
};

// Splits "text<separator>number". Without the separator the number is `default_number`.
Result<std::pair<std::string, std::uint32_t>> split_number(const std::string& text, char separator,
                                                           std::uint32_t default_number) {
  const std::size_t position = text.find(separator);
  const auto number = position == std::string::npos
                          ? default_number
                          : parse_integer<std::uint32_t>(text.substr(position + 1));
  if (!number) {
    return Error{fmt::format(R"("{}": expected a number after "{}")", text, separator)};
  }
  return std::pair{text.substr(0, position), *number};
}

// Splits "text/ZONE".
std::pair<std::string, std::optional<std::string>> split_zone(const std::string& text) {
  const std::size_t position = text.find('/');
  return {text.substr(0, position),
          position == std::string::npos ? std::nullopt : std::optional(text.substr(position + 1))};
}

struct HostEntry {
  std::string name;
  Endpoint endpoint;  // The port is 0.
  std::uint32_t rack = 0;
  std::string zone;
};

// Returns one entry for each brain. Without "@RACK", the hosts of a zone take the racks in turn,
// and the brains of a host share its rack. In a cluster of one host, the brains take the racks in
// turn.
Result<std::vector<HostEntry>> parse_hosts(const std::vector<std::string>& texts,
                                           std::uint32_t rack_count) {
  std::vector<HostEntry> entries;
  for (const std::string& text : texts) {
    const std::string name = text.substr(0, text.find_first_of("@/"));
    const auto endpoint = resolve_endpoint(name + ":0");
    RETURN_IF_ERROR(endpoint);
    entries.push_back(
        {.name = name, .endpoint = *endpoint, .zone = split_zone(text).second.value_or("")});
  }
  const bool has_one_host = std::ranges::all_of(
      entries, [&](const HostEntry& entry) { return entry.endpoint == entries.front().endpoint; });
  std::map<Endpoint, std::uint32_t> host_racks;
  std::map<std::string, std::uint32_t> domain_counts;  // By zone.
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const auto [host, is_new] = host_racks.try_emplace(entries[index].endpoint);
    const auto parts = split_number(
        split_zone(texts[index]).first, '@',
        is_new || has_one_host ? domain_counts[entries[index].zone]++ % rack_count : host->second);
    RETURN_IF_ERROR(parts);
    entries[index].rack = host->second = parts->second;
  }
  return entries;
}

// Also returns the host names, for the certificate.
Result<std::vector<std::string>> add_brains(const InitArguments& arguments,
                                            ClusterConfig& cluster) {
  const auto entries = parse_hosts(
      arguments.hosts.empty() ? std::vector<std::string>(arguments.brain_count, "127.0.0.1")
                              : arguments.hosts,
      arguments.rack_count);
  RETURN_IF_ERROR(entries);
  std::vector<std::string> hosts;
  std::map<Endpoint, std::uint32_t> brain_counts;
  for (std::uint32_t index = 0; index < entries->size(); ++index) {
    const auto& [name, endpoint, rack, zone] = (*entries)[index];
    std::uint32_t port = arguments.base_port + 3 * brain_counts[endpoint]++;
    if (port + 2 > UINT16_MAX) {
      return Error{fmt::format("--base-port {} leaves too few ports", arguments.base_port)};
    }
    BrainConfig& brain =
        cluster.brains.emplace_back(BrainConfig{.id = BrainId{index}, .rack = rack, .zone = zone});
    for (const BrainAddressField& field : kBrainAddressFields) {
      const std::string address = fmt::format("{}:{}", name, port);
      brain.*field.name = has_host_name(address) ? address : "";
      brain.*field.endpoint = {endpoint.address, static_cast<std::uint16_t>(port++)};
    }
    hosts.push_back(name);
  }
  return hosts;
}

Result<> add_sites(const InitArguments& arguments, ClusterConfig& cluster) {
  for (const std::string& text : arguments.sites) {
    const auto [site_text, home_zone] = split_zone(text);
    const auto entry = split_number(site_text, ':', 0);
    RETURN_IF_ERROR(entry);
    const auto site =
        make_new_site(cluster, entry->first, entry->second, arguments.replica_count, home_zone);
    RETURN_IF_ERROR(site);
    cluster.sites.push_back(*site);
  }
  return {};
}

bool has_replica(const SiteConfig& site, BrainId brain_id) {
  return std::ranges::find(site.replicas, brain_id) != site.replicas.end();
}

// Returns the names of the bootstrapped sites: those of `sites` with a replica on the brain.
Result<std::vector<std::string>> bootstrap_brain(const std::vector<SiteConfig>& sites,
                                                 BrainId brain_id,
                                                 const std::filesystem::path& data_directory) {
  RETURN_IF_ERROR(check_data_directory_owner(data_directory));
  const auto lock = lock_data_directory(data_directory, brain_id);
  RETURN_IF_ERROR(lock);
  const std::unique_ptr<Disk> disk = make_rocksdb_disk(lock->get_pinned_path());
  std::vector<std::string> names;
  for (const SiteConfig& site : sites) {
    if (has_replica(site, brain_id)) {
      RETURN_IF_ERROR(bootstrap_replica(*disk, site));
      names.push_back(site.name);
    }
  }
  return names;
}

std::string describe_next_steps(const ConfigFile& config, bool is_local) {
  const std::string path = config.path.string();
  const std::string text =
      fmt::format("Created {} and {}.\n", path, config.get_secrets_directory().string());
  if (is_local) {
    return text + fmt::format(
                      "Start brain N, for N from 0 to {}, with:\n  fleetbrain brain "
                      "--config {} --id N --data-directory {}/N",
                      config.cluster.brains.size() - 1, path,
                      (config.path.parent_path() / "data").string());
  }
  return text +
         "Copy both to each host. There, run `fleetbrain bootstrap` once, then `fleetbrain brain`.";
}

Result<> run_init(const GlobalOptions& options, const InitArguments& arguments) {
  const std::filesystem::path directory = arguments.directory;
  ConfigFile config{.path = directory / "fleetbrain.toml"};
  const auto hosts = add_brains(arguments, config.cluster);
  RETURN_IF_ERROR(hosts);
  RETURN_IF_ERROR(add_sites(arguments, config.cluster));
  const std::string text = render_config_file(config);
  RETURN_IF_ERROR(parse_config_file(text, config.path));
  for (const auto& path : {config.path, config.get_secrets_directory(), directory / "data"}) {
    if (std::filesystem::exists(path)) {
      return Error{path.string() + " already exists; init never overwrites a cluster"};
    }
  }
  std::filesystem::create_directories(directory);
  RETURN_IF_ERROR(create_secrets(config.get_secrets_directory(), *hosts));
  RETURN_IF_ERROR(replace_file(config.path, text));
  const bool is_local = arguments.hosts.empty();
  for (std::uint32_t id = 0; is_local && id < config.cluster.brains.size(); ++id) {
    RETURN_IF_ERROR(bootstrap_brain(config.cluster.sites, BrainId{id},
                                    directory / "data" / std::to_string(id)));
  }
  print_outcome(options, {{"config", config.path.string()}, {"bootstrapped", is_local}},
                describe_next_steps(config, is_local));
  return {};
}

Result<> run_bootstrap(const GlobalOptions& options, const BootstrapArguments& arguments) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  RETURN_IF_ERROR(find_brain(*config, arguments.brain_id));
  std::vector<SiteConfig> sites;
  for (const std::string& name : arguments.sites) {
    const auto site = find_site(*config, name);
    RETURN_IF_ERROR(site);
    sites.push_back(*site);
  }
  const auto names = bootstrap_brain(sites.empty() ? config->cluster.sites : sites,
                                     arguments.brain_id, arguments.data_directory);
  RETURN_IF_ERROR(names);
  print_outcome(options, {{"sites", *names}},
                names->empty() ? "This brain hosts no replica, so there is nothing to bootstrap."
                               : fmt::format("Bootstrapped: {}.", fmt::join(*names, ", ")));
  return {};
}

void add_init_command(CLI::App& app, const GlobalOptions& options) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App& command = *app.add_subcommand("init", "Create a cluster's configuration and secrets");
  command.add_option("directory", arguments->directory, "Where to write them")->required();
  CLI::Option* brains =
      command.add_option("--brains", arguments->brain_count, "Brains on 127.0.0.1")
          ->check(CLI::Range(1, 10'000))
          ->capture_default_str();
  command.add_option("--hosts", arguments->hosts, "One HOST[@RACK][/ZONE] for each brain")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(brains);
  command
      .add_option("--site", arguments->sites,
                  "NAME[:EXPECTED_ROBOTS][/HOME_ZONE]; repeatable [main]")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--replicas", arguments->replica_count, "Ledger replicas per site [5, 3 or 1]")
      ->check(CLI::Range(1, 9));
  command.add_option("--racks", arguments->rack_count, "Racks that hosts are assigned to in turn")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  command.add_option("--base-port", arguments->base_port, "Each brain takes 3 ports from here on")
      ->check(CLI::Range(1, 65'533))
      ->capture_default_str();
  set_action(command, [&options, arguments] { return run_init(options, *arguments); });
}

void add_bootstrap_command(CLI::App& app, const GlobalOptions& options) {
  const auto arguments = std::make_shared<BootstrapArguments>();
  CLI::App& command = *app.add_subcommand(
      "bootstrap", "Create a brain's ledger replicas for a new cluster; never for a replaced disk");
  command.add_option("--id", arguments->brain_id.value, "The brain's id")->required();
  command.add_option("--data-directory", arguments->data_directory, "The brain's data")->required();
  command.add_option("--site", arguments->sites, "Only this site; repeatable");
  set_action(command, [&options, arguments] { return run_bootstrap(options, *arguments); });
}

}  // namespace

void add_init_commands(CLI::App& app, const GlobalOptions& options) {
  add_init_command(app, options);
  add_bootstrap_command(app, options);
}

}  // namespace fleetbrain

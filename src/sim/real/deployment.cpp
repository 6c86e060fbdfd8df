#include "sim/real/deployment.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "config/secrets.h"
#include "sim/real/loopback_ports.h"
#include "sim/scenario/scenario_file.h"
#include "sim/world/fault_plan.h"
#include "sim/world/layout.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/http/url.h"

namespace fleetbrain::sim {
namespace {

namespace fs = std::filesystem;

// A machine's first port is the director's. Each of its brains then has these.
enum BrainPort : std::uint32_t { kRobotPort, kPeerPort, kApiPort, kRelayedPort, kPortsPerBrain };
constexpr std::uint16_t kDefaultFirstPort = 7400;
constexpr const char* kClusterDirectoryName = "fleetsim-cluster";
// One line for each brain that joins: its id and its robot endpoint.
constexpr const char* kJoiningBrainsFileName = "joining_brains.txt";

// The machines' first ports.
struct Machines {
  std::vector<Endpoint> brain_machines;
  std::vector<Endpoint> robot_machines;
  Endpoint local_machine;
};

Result<Endpoint> resolve_host(const std::string& host) {
  const bool has_port = host.find(':') != std::string::npos && !host.ends_with(']');
  return resolve_endpoint(has_port ? host : fmt::format("{}:{}", host, kDefaultFirstPort));
}

Result<std::vector<Endpoint>> resolve_hosts(const std::vector<std::string>& hosts) {
  std::vector<Endpoint> endpoints;
  for (const std::string& host : hosts) {
    const Result<Endpoint> endpoint = resolve_host(host);
    RETURN_IF_ERROR(endpoint);
    endpoints.push_back(*endpoint);
  }
  return endpoints;
}

Result<Machines> find_machines(const Scenario& scenario, const RealOptions& options) {
  if (!options.hosts) {
    const Result<Endpoint> first =
        choose_loopback_ports(1 + get_max_brain_count(scenario) * kPortsPerBrain);
    RETURN_IF_ERROR(first);
    return Machines{{*first}, {*first}, *first};
  }
  const HostList& hosts = *options.hosts;
  if (hosts.robot_hosts.empty() || hosts.brain_hosts.empty() ||
      hosts.brain_hosts.size() > scenario.brains.count) {
    return Error{fmt::format("a run needs a robot host and 1 to {} brain hosts, got {} and {}",
                             scenario.brains.count, hosts.robot_hosts.size(),
                             hosts.brain_hosts.size())};
  }
  if (std::ranges::count(hosts.brain_hosts, hosts.local_host) == 0 &&
      std::ranges::count(hosts.robot_hosts, hosts.local_host) == 0) {
    return Error{fmt::format("host={} is neither a brain host nor a robot host", hosts.local_host)};
  }
  const auto brain_machines = resolve_hosts(hosts.brain_hosts);
  RETURN_IF_ERROR(brain_machines);
  const auto robot_machines = resolve_hosts(hosts.robot_hosts);
  RETURN_IF_ERROR(robot_machines);
  const Result<Endpoint> local_machine = resolve_host(hosts.local_host);
  RETURN_IF_ERROR(local_machine);
  return Machines{*brain_machines, *robot_machines, *local_machine};
}

bool needs_relay(const Scenario& scenario) {
  return scenario.brains.peer_delay > 0ns || scenario.zones.size() > 1 ||
         std::ranges::any_of(scenario.faults, [](const Fault& fault) {
           return fault.kind == FaultKind::kPartition && fault.peers != PartitionPeers::kRobots &&
                  !fault.is_external;
         });
}

void list_machines(const Machines& machines, Deployment& deployment) {
  std::vector<Endpoint> endpoints;
  for (const auto* list : {&machines.brain_machines, &machines.robot_machines}) {
    for (const Endpoint& machine : *list) {
      if (std::ranges::count(endpoints, machine) == 0) {
        endpoints.push_back(machine);
      }
    }
  }
  std::ranges::transform(endpoints, std::back_inserter(deployment.machine_names), format_endpoint);
  deployment.local_machine = static_cast<std::uint32_t>(
      std::ranges::find(endpoints, machines.local_machine) - endpoints.begin());
}

void place_brains(const Scenario& scenario, const Machines& machines, Deployment& deployment) {
  deployment.config.cluster = make_cluster_config(scenario);
  deployment.has_relay = needs_relay(scenario);
  const auto range_count = static_cast<std::uint32_t>(machines.brain_machines.size());
  std::vector<std::uint32_t> brain_counts(deployment.machine_names.size());
  for (std::uint32_t brain = 0; brain < get_max_brain_count(scenario); ++brain) {
    // The same division as that into racks, so that equal counts make each machine a rack.
    const Endpoint& machine =
        machines.brain_machines[brain < scenario.brains.count
                                    ? get_range_index(brain, scenario.brains.count, range_count)
                                    : brain % range_count];
    const auto machine_index = static_cast<std::uint32_t>(
        std::ranges::find(deployment.machine_names, format_endpoint(machine)) -
        deployment.machine_names.begin());
    const Endpoint first = add_to_port(machine, 1 + brain_counts[machine_index]++ * kPortsPerBrain);
    deployment.brains.push_back(
        {machine_index, machine == machines.local_machine, add_to_port(first, kRobotPort),
         add_to_port(first, kPeerPort), add_to_port(first, kApiPort),
         add_to_port(first, deployment.has_relay ? kRelayedPort : kPeerPort)});
  }
  for (BrainConfig& brain : deployment.config.cluster.brains) {
    const BrainPlacement& placement = deployment.brains[brain.id.value];
    brain.robot_endpoint = placement.robot_endpoint;
    brain.peer_endpoint = placement.peer_endpoint;
    brain.api_endpoint = placement.api_endpoint;
  }
}

void place_robots(const Scenario& scenario, const Machines& machines, Deployment& deployment) {
  deployment.partitions = divide_robots(scenario);
  const auto partition_machines =
      assign_partitions(scenario, deployment.partitions, machines.robot_machines.size());
  for (std::uint32_t partition = 0; partition < partition_machines.size(); ++partition) {
    if (machines.robot_machines[partition_machines[partition]] == machines.local_machine) {
      deployment.local_partitions.push_back(partition);
    }
  }
  deployment.director_endpoint = machines.robot_machines.front();
  deployment.is_director = deployment.director_endpoint == machines.local_machine;
}

// Removes what an earlier run left in them. Throws fs::filesystem_error.
void create_directories(const RealOptions& options, Deployment& deployment) {
  deployment.output_directory = fs::absolute(options.output_directory);
  deployment.cluster_directory = deployment.output_directory / kClusterDirectoryName;
  deployment.log_directory = deployment.output_directory / "fleetsim-logs";
  deployment.disk_directory =
      fs::absolute(options.data_directory.empty() ? options.output_directory
                                                  : options.data_directory) /
      "fleetsim-disks";
  fs::remove_all(deployment.cluster_directory);
  if (!deployment.is_resuming) {
    fs::remove_all(deployment.log_directory);
    fs::remove_all(deployment.disk_directory);
  }
  for (const fs::path& directory :
       {deployment.cluster_directory, deployment.log_directory, deployment.disk_directory}) {
    fs::create_directories(directory);
  }
}

Result<> write_cluster_files(const RealOptions& options, Deployment& deployment) {
  ConfigFile& config = deployment.config;
  config.path = deployment.cluster_directory / "fleetbrain.toml";
  if (options.hosts) {
    config.server.secrets_directory = fs::absolute(options.hosts->secrets_directory);
  } else {
    RETURN_IF_ERROR(create_secrets(config.get_secrets_directory()));
  }
  std::string joining_brains;
  for (std::uint32_t brain = 0; brain < deployment.brains.size(); ++brain) {
    if (config.cluster.find_brain(BrainId{brain}) == nullptr) {
      joining_brains +=
          fmt::format("{} {}\n", brain, format_endpoint(deployment.brains[brain].robot_endpoint));
    }
  }
  RETURN_IF_ERROR(
      replace_file(deployment.cluster_directory / kJoiningBrainsFileName, joining_brains));
  return replace_file(config.path, render_config_file(config));
}

Result<> load_existing_cluster(const Scenario& scenario, const fs::path& path,
                               Deployment& deployment) {
  if (!scenario.zones.empty()) {
    return Error{"[[zones]] cannot be applied to brains that the run did not start"};
  }
  if (scenario.control.codec == Codec::kVideo) {
    return Error{
        "control.codec = \"video\" needs brains that the run starts, to log their pictures"};
  }
  Result<ConfigFile> config = load_config_file(fs::absolute(path));
  RETURN_IF_ERROR(config);
  for (const SiteSettings& site : scenario.sites) {
    if (config->cluster.find_site(site.name) == nullptr) {
      return Error{fmt::format("{} has no site with name={}", path.string(), site.name)};
    }
  }
  for (const Fault& fault : scenario.faults) {
    if (targets_brains(fault)) {
      return Error{
          fmt::format("the fault {} cannot be applied to brains that the run did not start",
                      describe_fault(scenario, fault))};
    }
  }
  deployment.config = *std::move(config);
  return {};
}

Result<> load_secrets(Deployment& deployment) {
  const fs::path directory = deployment.config.get_secrets_directory();
  const Result<SecretKey> cluster_secret = load_cluster_secret(directory);
  RETURN_IF_ERROR(cluster_secret);
  const Result<std::string> token = read_secret_file(directory / kAdminTokenFileName);
  RETURN_IF_ERROR(token);
  deployment.cluster_secret = *cluster_secret;
  deployment.api_token = *token;
  return {};
}

}  // namespace

Result<std::map<std::uint32_t, Endpoint>> load_robot_endpoints(const ClusterConfig& config,
                                                               const fs::path& output_directory) {
  std::map<std::uint32_t, Endpoint> endpoints;
  for (const BrainConfig& brain : config.brains) {
    endpoints[brain.id.value] = brain.robot_endpoint;
  }
  std::ifstream file(output_directory / kClusterDirectoryName / kJoiningBrainsFileName);
  std::uint32_t brain = 0;
  for (std::string address; file >> brain >> address;) {
    const Result<Endpoint> endpoint = resolve_endpoint(address);
    RETURN_IF_ERROR(endpoint);
    endpoints[brain] = *endpoint;
  }
  return endpoints;
}

fs::path get_program_directory() { return fs::read_symlink("/proc/self/exe").parent_path(); }

std::string format_api_url(const BrainConfig& brain) {
  return format_origin(make_origin(brain.api_endpoint));
}

Result<Deployment> prepare_deployment(const Scenario& scenario, const RealOptions& options) {
  Deployment deployment{.is_resuming = options.hosts && options.hosts->is_resuming};
  const Result<Machines> machines = find_machines(scenario, options);
  RETURN_IF_ERROR(machines);
  list_machines(*machines, deployment);
  place_robots(scenario, *machines, deployment);
  if (deployment.is_resuming && (deployment.is_director || !deployment.local_partitions.empty())) {
    return Error{"a robot host cannot resume a run, because its history is lost"};
  }
  try {
    create_directories(options, deployment);
  } catch (const fs::filesystem_error& error) {
    return Error{error.what()};
  }
  if (options.cluster_config_path.empty()) {
    place_brains(scenario, *machines, deployment);
    RETURN_IF_ERROR(write_cluster_files(options, deployment));
  } else {
    RETURN_IF_ERROR(load_existing_cluster(scenario, options.cluster_config_path, deployment));
  }
  RETURN_IF_ERROR(load_secrets(deployment));
  return deployment;
}

}  // namespace fleetbrain::sim

#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "config/config_file.h"
#include "protocol/keys.h"
#include "sim/real/real_run.h"
#include "sim/real/robot_partitions.h"

namespace fleetbrain::sim {

struct BrainPlacement {
  std::uint32_t machine_index = 0;
  bool is_local = false;
  Endpoint robot_endpoint;
  Endpoint peer_endpoint;
  Endpoint api_endpoint;
  // Where the process listens for peers: behind the relay, if there is one.
  Endpoint peer_listen_endpoint;
};

// Where the processes, ports and files of a run are, as one machine sees it.
struct Deployment {
  ConfigFile config;  // Also on disk, at config.path.
  SecretKey cluster_secret{};
  std::string api_token;

  // Of the initial and all possible further brains. Empty for a cluster that the run did not start.
  std::vector<BrainPlacement> brains;
  // The brain hosts and then the robot hosts, each once.
  std::vector<std::string> machine_names;
  std::uint32_t local_machine = 0;
  bool has_relay = false;
  bool is_resuming = false;

  std::vector<RobotPartition> partitions;
  std::vector<std::uint32_t> local_partitions;

  Endpoint director_endpoint;
  bool is_director = false;

  std::filesystem::path output_directory;
  std::filesystem::path cluster_directory;  // Configuration files and clock offsets.
  std::filesystem::path log_directory;
  std::filesystem::path disk_directory;
};

// Chooses the addresses, and creates the directories, the secrets and the configuration file. On
// one machine each run has a random loopback address of its own, so concurrent runs do not collide.
Result<Deployment> prepare_deployment(const Scenario& scenario, const RealOptions& options);

// Returns, by id, the robot endpoints of the brains of `config` and of those that may join in the
// run whose files are in `output_directory`.
Result<std::map<std::uint32_t, Endpoint>> load_robot_endpoints(
    const ClusterConfig& config, const std::filesystem::path& output_directory);

// The directory of this program, which also holds fleetbrain.
std::filesystem::path get_program_directory();

// Returns "http://ADDRESS" or "https://ADDRESS".
std::string format_api_url(const BrainConfig& brain);

// A robot host's subscriber id is the index of its partition.
constexpr std::uint32_t get_machine_subscriber_id(std::uint32_t machine_index) {
  return 0x80000000 + machine_index;
}

}  // namespace fleetbrain::sim

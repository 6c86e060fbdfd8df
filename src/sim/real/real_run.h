#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "config/config_file.h"
#include "fleetbrain/result.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// A run on several machines. Each is given the same lists, and its own `local_host`. A host is
// NAME or NAME:PORT, where PORT is the first of the ports that the run uses there.
struct HostList {
  std::vector<std::string> brain_hosts;  // Each entry runs an equal, contiguous range of brains.
  std::vector<std::string> robot_hosts;  // The first also directs the run and submits the tasks.
  std::string local_host;
  std::filesystem::path secrets_directory;  // With the same content on every machine.
  // Restarts this machine's brains from their data, in a run that is in progress.
  bool is_resuming = false;
};

struct RealOptions {
  // Holds history/scenario.toml already.
  std::filesystem::path output_directory;
  // The parent of the brains' and robots' disks; empty for output_directory.
  std::filesystem::path data_directory;
  // The arms do not power on before this time.
  std::optional<WallTime> start_time;
  std::optional<HostList> hosts;
  // The configuration file of a running cluster to use, instead of starting brains.
  std::filesystem::path cluster_config_path;
  // Receives a line for each phase and fault, and for each second. Called on another thread.
  std::function<void(const std::string& line)> print_progress = [](const std::string&) {};
  // If set, it is called once the history is complete, and the cluster and the arms then keep
  // running, unrecorded, until SIGINT or SIGTERM.
  std::function<void(const ConfigFile& config)> keep_running;
};

// Runs this machine's fraction of the scenario with real processes, and writes its history. Every
// process that it starts has ended when it returns, or when this process dies.
Result<> run_real(const Scenario& scenario, const RealOptions& options);

}  // namespace fleetbrain::sim

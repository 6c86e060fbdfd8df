#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "fleetbrain/result.h"

namespace fleetbrain::sim {

// The command line of `fleetsim robot-host`, which run_real starts.
struct RobotHostOptions {
  std::filesystem::path output_directory;  // Holds history/scenario.toml.
  std::filesystem::path config_path;
  std::filesystem::path journal_directory;
  std::string director_address;
  std::uint32_t partition_index = 0;  // Into divide_robots().
  // After the end of the run, the arms boot again and run unrecorded until the process is killed.
  bool keeps_running = false;
};

// Runs one partition of the arms on the calling thread, until the director ends the run.
Result<> run_robot_host(const RobotHostOptions& options);

}  // namespace fleetbrain::sim

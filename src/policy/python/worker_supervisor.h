#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "policy/python/isolated_file_system.h"

// A worker's command runs under a supervisor process, which is a second copy of this program. It
// kills all descendants of the command once the command exits or the control socket closes, so none
// outlives the brain, however the brain ends.
namespace fleetbrain {

// The supervisor's descriptors. It writes how the command ended to the control socket, as text.
inline constexpr int kWorkerSocketDescriptor = 3;
inline constexpr int kControlSocketDescriptor = 4;

struct WorkerCommand {
  std::vector<std::string> arguments;  // The first is looked up in PATH.
  std::filesystem::path working_directory = ".";
  std::vector<std::string> environment;  // NAME=VALUE, in addition to this process's.
  IsolationSettings isolation;
};

// The arguments with which this program becomes the supervisor of `command`.
std::vector<std::string> make_supervisor_arguments(const WorkerCommand& command);

// Call it first in the main function of each program that starts workers. Returns only if the
// arguments are not those of make_supervisor_arguments.
void run_supervisor_if_requested(int argument_count, char** arguments);

}  // namespace fleetbrain

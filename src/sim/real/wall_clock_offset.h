#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "fleetbrain/result.h"
#include "fleetbrain/time.h"

// Steps the wall clock of child processes with libfaketime. Their monotonic clocks are untouched.
namespace fleetbrain::sim {

// The environment variables that make a child add the offset in `offset_path` to its wall clock.
// Fails if libfaketime is not installed.
Result<std::vector<std::string>> make_faketime_environment(
    const std::filesystem::path& offset_path);

// Running children see the new offset within a second.
Result<> write_wall_clock_offset(const std::filesystem::path& offset_path, Duration offset);

// Removes the shared memory that libfaketime leaves behind if process `pid` is killed.
void remove_faketime_objects(pid_t pid);

}  // namespace fleetbrain::sim

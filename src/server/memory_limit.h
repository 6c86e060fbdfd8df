#pragma once

#include <cstddef>
#include <filesystem>

namespace fleetbrain {

// Returns, in bytes, the lowest of the host's memory, this process's RLIMIT_DATA and RLIMIT_AS, and
// the limits of its control group and that group's ancestors. `root` contains proc and sys.
std::size_t read_memory_limit(const std::filesystem::path& root = "/");

}  // namespace fleetbrain

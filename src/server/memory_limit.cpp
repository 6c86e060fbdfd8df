#include "server/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "support/common/text.h"

namespace fleetbrain {
namespace {

// The file is absent, or holds "max", in a group without a limit.
std::size_t read_group_limit(std::filesystem::path directory, const std::filesystem::path& group,
                             std::string_view file_name) {
  std::size_t min_bytes = SIZE_MAX;
  for (const std::filesystem::path& component : group) {
    directory /= component.relative_path();
    if (std::size_t bytes = 0; std::ifstream(directory / file_name) >> bytes) {
      min_bytes = std::min(min_bytes, bytes);
    }
  }
  return min_bytes;
}

}  // namespace

std::size_t read_memory_limit(const std::filesystem::path& root) {
  auto bytes = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0) {
      bytes = std::min<std::size_t>(bytes, limit.rlim_cur);
    }
  }
  const std::filesystem::path mount_point = root / "sys/fs/cgroup";
  std::ifstream groups(root / "proc/self/cgroup");
  // Each line is ID:CONTROLLERS:GROUP. Version 2 of control groups names no controller.
  for (std::string line; std::getline(groups, line);) {
    std::string_view group = line;
    take_token(group, ':');
    if (const std::string_view controller = take_token(group, ':'); controller.empty()) {
      bytes = std::min(bytes, read_group_limit(mount_point, group, "memory.max"));
    } else if (controller == "memory") {
      bytes = std::min(bytes,
                       read_group_limit(mount_point / controller, group, "memory.limit_in_bytes"));
    }
  }
  return bytes;
}

}  // namespace fleetbrain

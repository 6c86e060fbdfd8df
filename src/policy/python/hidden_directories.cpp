#include "policy/python/hidden_directories.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <set>

#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

namespace fs = std::filesystem;

Result<> write_process_file(const std::string& name, const std::string& text) {
  const FileDescriptor file(open(("/proc/self/" + name).c_str(), O_WRONLY | O_CLOEXEC));
  if (!file || !write_all(file.get(), text)) {
    return make_system_error("cannot isolate the policy: cannot write /proc/self/" + name);
  }
  return {};
}

// Keeps the user and the group. The kernel denies ptrace and /proc/PID access to outer processes.
Result<> enter_namespaces() {
  const std::string user = std::to_string(geteuid());
  const std::string group = std::to_string(getegid());
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) {
    return make_system_error("cannot isolate the policy: cannot create a user namespace");
  }
  RETURN_IF_ERROR(write_process_file("setgroups", "deny"));
  RETURN_IF_ERROR(write_process_file("uid_map", user + " " + user + " 1"));
  return write_process_file("gid_map", group + " " + group + " 1");
}

// Sorted so that a path precedes its parent directories.
Result<std::set<fs::path, std::greater<>>> list_hidden_paths(
    const std::vector<fs::path>& directories) {
  try {
    std::set<fs::path, std::greater<>> paths;
    for (const fs::path& directory : directories) {
      paths.insert(fs::canonical(directory));
      for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
        if (entry.is_symlink() && entry.exists()) {
          paths.insert(fs::canonical(entry));
        }
      }
    }
    return paths;
  } catch (const fs::filesystem_error& error) {
    return Error{std::string("cannot isolate the policy: ") + error.what()};
  }
}

}  // namespace

Result<> hide_directories(const std::vector<fs::path>& directories) {
  if (directories.empty()) {
    return {};
  }
  const auto paths = list_hidden_paths(directories);
  RETURN_IF_ERROR(paths);
  RETURN_IF_ERROR(enter_namespaces());
  for (const fs::path& path : *paths) {
    if ((fs::is_directory(path)
             ? mount("tmpfs", path.c_str(), "tmpfs", MS_RDONLY, "mode=0555")
             : mount("/dev/null", path.c_str(), nullptr, MS_BIND, nullptr)) != 0) {
      return make_system_error("cannot isolate the policy: cannot hide " + path.string());
    }
  }
  // Mounts that are inherited from an outer user namespace cannot be removed, not even by root.
  return enter_namespaces();
}

}  // namespace fleetbrain

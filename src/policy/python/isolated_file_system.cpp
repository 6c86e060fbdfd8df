#include "policy/python/isolated_file_system.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <optional>

#include "config/secrets.h"
#include "policy/python/landlock.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

namespace fs = std::filesystem;
using FileId = IsolatedFileSystem::FileId;

Error make_isolation_error(const std::string& action) {
  return make_system_error("cannot isolate the policy: cannot " + action);
}

Result<> write_process_file(const std::string& name, const std::string& text) {
  const FileDescriptor file(open(("/proc/self/" + name).c_str(), O_WRONLY | O_CLOEXEC));
  if (!file || !write_all(file.get(), text)) {
    return make_isolation_error("write /proc/self/" + name);
  }
  return {};
}

// Keeps the user and the group. The kernel denies ptrace and /proc/PID access to outer processes.
Result<> enter_namespaces() {
  const std::string user = std::to_string(geteuid());
  const std::string group = std::to_string(getegid());
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) {
    return make_isolation_error("create a user namespace");
  }
  RETURN_IF_ERROR(write_process_file("setgroups", "deny"));
  RETURN_IF_ERROR(write_process_file("uid_map", user + " " + user + " 1"));
  return write_process_file("gid_map", group + " " + group + " 1");
}

// Containers often forbid user namespaces, and Ubuntu forbids mounts in them.
bool can_mount_in_namespaces() {
  const pid_t child_id = fork();
  if (child_id == 0) {
    _exit(enter_namespaces() && mount("tmpfs", "/", "tmpfs", 0, nullptr) == 0 ? 0 : 1);
  }
  int status = 0;
  return child_id < 0 || (waitpid(child_id, &status, 0) == child_id && status == 0);
}

// Returns nothing for a directory that is absent or unreadable.
template <typename Iterator = fs::directory_iterator>
std::vector<fs::directory_entry> list_entries(const fs::path& directory) {
  std::vector<fs::directory_entry> entries;
  std::error_code error;
  for (Iterator entry(directory, fs::directory_options::skip_permission_denied, error);
       entry != Iterator(); entry.increment(error)) {
    entries.push_back(*entry);
  }
  return entries;
}

std::optional<FileId> find_file_id(const fs::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? std::optional(FileId{status.st_dev, status.st_ino})
                                          : std::nullopt;
}

// `process` is an entry of /proc. Returns an empty path unless it is a process of this user with
// the option --data-directory.
fs::path find_data_directory(const fs::path& process) {
  const std::string option = "--data-directory";
  if (struct stat status{}; stat(process.c_str(), &status) != 0 || status.st_uid != geteuid()) {
    return {};
  }
  std::ifstream arguments(process / "cmdline");
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    if (argument.starts_with(option + "=")) {
      return process / "cwd" / argument.substr(option.size() + 1);
    }
    if (argument == option && std::getline(arguments, argument, '\0')) {
      return process / "cwd" / argument;
    }
  }
  return {};
}

// Returns the canonical parent of each directory and, if it is a symbolic link, that of the link.
std::set<fs::path> list_parents(const std::vector<fs::path>& directories) {
  std::set<fs::path> parents;
  for (std::error_code error; const fs::path& directory : directories) {
    fs::path path = fs::absolute(directory, error);
    while (path.has_relative_path() && (!path.has_filename() || path.filename() == ".")) {
      path = path.parent_path();
    }
    parents.insert(fs::weakly_canonical(path, error).parent_path());
    if (fs::is_symlink(path, error)) {
      parents.insert(fs::canonical(path.parent_path(), error));
    }
  }
  parents.erase(fs::path());  // The result of a failed call.
  return parents;
}

// Returns canonical paths. Those of `directories` need not exist.
std::set<fs::path> list_hidden_paths(const std::vector<fs::path>& directories,
                                     bool includes_other_data = true) {
  std::set<fs::path> paths;
  std::vector<fs::path> candidates;
  std::error_code error;
  for (const fs::path& directory : directories) {
    const fs::path path = fs::weakly_canonical(fs::absolute(directory, error), error);
    paths.insert(path);
    for (const auto& entry : list_entries<fs::recursive_directory_iterator>(path)) {
      if (entry.is_symlink(error)) {
        paths.insert(fs::canonical(entry, error));
      }
    }
  }
  for (const fs::path& parent : list_parents(directories)) {
    std::ranges::copy(list_entries(parent), std::back_inserter(candidates));
  }
  if (includes_other_data) {
    std::ranges::transform(list_entries("/proc"), std::back_inserter(candidates),
                           find_data_directory);
  }
  for (const fs::path& path : candidates) {
    if (!path.empty() && (find_file_id(path / kClusterSecretFileName) ||
                          (includes_other_data && find_file_id(path / kBrainIdFileName)))) {
      paths.insert(fs::canonical(path, error));
    }
  }
  paths.erase(fs::path());  // The result of a failed call.
  return paths;
}

std::set<fs::path> add_ancestors(const std::set<fs::path>& paths) {
  std::set<fs::path> result;
  for (fs::path path : paths) {
    while (result.insert(path).second) {
      path = path.parent_path();
    }
  }
  return result;
}

std::set<FileId> find_file_ids(const std::set<fs::path>& paths) {
  std::set<FileId> ids;
  for (const fs::path& path : paths) {
    if (const std::optional<FileId> id = find_file_id(path)) {
      ids.insert(*id);
    }
  }
  return ids;
}

}  // namespace

IsolatedFileSystem::IsolatedFileSystem(IsolationSettings settings)
    : directories_(std::move(settings.directories)) {
  if (directories_.empty()) {
    return;
  }
  const std::set<fs::path> hidden_paths = list_hidden_paths(directories_);
  method_ = settings.freezes_ancestors ? Method::kNewRoot : Method::kMask;
  method_ = can_mount_in_namespaces() ? method_ : Method::kLandlock;
  if (method_ == Method::kMask) {
    for (const fs::path& path : hidden_paths) {
      FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
      if (struct stat status{}; file && fstat(file.get(), &status) == 0) {
        masked_ids_.emplace(status.st_dev, status.st_ino);
        masked_files_[path] = std::move(file);
      }
    }
    return;
  }
  std::set<fs::path> paths = add_ancestors(hidden_paths);
  paths.merge(add_ancestors(list_parents(directories_)));
  const std::set<FileId> excluded_ids = find_file_ids(paths);
  std::set<fs::path> ancestors{"/"};
  for (std::error_code error; const fs::path& path : paths) {
    if (ancestors.contains(path.parent_path()) && fs::is_directory(path, error)) {
      new_directories_.insert(path);
      if (!hidden_paths.contains(path)) {
        ancestors.insert(path);
        add_entries(path, excluded_ids);
      }
    }
  }
  // One of `paths` may have been replaced since its id was read.
  std::erase_if(shared_entries_, [&](const auto& entry) { return paths.contains(entry.first); });
}

void IsolatedFileSystem::add_entries(const fs::path& ancestor,
                                     const std::set<FileId>& excluded_ids) {
  for (std::error_code error; const fs::directory_entry& entry : list_entries(ancestor)) {
    if (entry.is_symlink(error)) {
      link_targets_[entry] = fs::read_symlink(entry, error);
    } else if (const auto id = find_file_id(entry); id && !excluded_ids.contains(*id)) {
      shared_entries_[entry] = *id;
    }
  }
}

// ENOENT means that an entry has been removed since it was listed.
Result<> IsolatedFileSystem::mount_view(const fs::path& root) const {
  for (std::error_code error; const fs::path& path : new_directories_) {
    const fs::path copy = root / path.relative_path();
    // A directory such as /tmp gets a mount of its own, which stays writable.
    const bool is_temporary =
        (fs::status(path, error).permissions() & fs::perms::sticky_bit) != fs::perms::none;
    if ((mkdir(copy.c_str(), 0755) != 0 && errno != EEXIST) ||
        ((path == "/" || is_temporary) &&
         mount("tmpfs", copy.c_str(), "tmpfs", 0, "mode=0755") != 0)) {
      return make_isolation_error("replace " + path.string());
    }
  }
  for (const auto& [path, target] : link_targets_) {
    if (symlink(target.c_str(), (root / path.relative_path()).c_str()) != 0 && errno != ENOENT) {
      return make_isolation_error("copy the link " + path.string());
    }
  }
  for (std::error_code error; const auto& [path, id] : shared_entries_) {
    const fs::path copy = root / path.relative_path();
    if ((fs::is_directory(path, error) ? mkdir(copy.c_str(), 0)
                                       : mknod(copy.c_str(), S_IFREG, 0)) != 0 ||
        (mount(path.c_str(), copy.c_str(), nullptr, MS_BIND | MS_REC, nullptr) != 0 &&
         errno != ENOENT)) {
      return make_isolation_error("mount " + path.string());
    }
  }
  return {};
}

// ENOENT means that the path has been removed, or is inside another hidden directory.
Result<> IsolatedFileSystem::mask_paths() const {
  for (std::error_code error; const auto& [path, file] : masked_files_) {
    if ((fs::is_directory(path, error)
             ? mount("tmpfs", path.c_str(), "tmpfs", MS_RDONLY, "mode=0755")
             : mount("/dev/null", path.c_str(), nullptr, MS_BIND, nullptr)) != 0 &&
        errno != ENOENT) {
      return make_isolation_error("hide " + path.string());
    }
  }
  return {};
}

Result<> IsolatedFileSystem::enter_new_root() const {
  // No shared entry contains a hidden directory, so the view is assembled on one.
  std::error_code error;
  const fs::path root = fs::canonical(directories_.back(), error);
  if (error) {
    return make_isolation_error("open " + directories_.back().string());
  }
  RETURN_IF_ERROR(mount_view(root));
  if (chdir(root.c_str()) != 0 || syscall(SYS_pivot_root, ".", ".") != 0 ||
      umount2(".", MNT_DETACH) != 0 ||
      mount(nullptr, "/", nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr) != 0) {
    return make_isolation_error("change the root directory");
  }
  return {};
}

Result<> IsolatedFileSystem::enter_view() const {
  if (method_ == Method::kNone) {
    return {};
  }
  if (method_ == Method::kLandlock) {
    std::vector<fs::path> paths;
    paths.reserve(shared_entries_.size());
    for (const auto& [path, id] : shared_entries_) {
      paths.push_back(path);
    }
    const Result<> result = restrict_file_access(paths);
    return result ? result
                  : Error{"cannot isolate the policy: cannot create a user namespace, and " +
                          result.error().message +
                          ". With --no-isolate-policy it runs, and can read the secrets"};
  }
  RETURN_IF_ERROR(enter_namespaces());
  RETURN_IF_ERROR(method_ == Method::kMask ? mask_paths() : enter_new_root());
  // Mounts that are inherited from an outer user namespace cannot be changed, not even by root.
  return enter_namespaces();
}

Result<> IsolatedFileSystem::check_view() const {
  if (method_ == Method::kNone) {
    return {};
  }
  // Another brain's start is no reason to load the model again: its data holds no secret.
  if (method_ == Method::kMask) {
    for (const fs::path& path : list_hidden_paths(directories_, /*includes_other_data=*/false)) {
      if (const auto id = find_file_id(path); id && !masked_ids_.contains(*id)) {
        return Error{std::string(kOutdatedViewPrefix) + path.string()};
      }
    }
    return {};
  }
  const std::set<FileId> ids = find_file_ids(add_ancestors(list_hidden_paths(directories_)));
  for (const auto& [path, id] : shared_entries_) {
    if (ids.contains(id)) {
      return Error{std::string(kOutdatedViewPrefix) + path.string()};
    }
  }
  return {};
}

}  // namespace fleetbrain

#include "config/marker_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {

Result<> create_marker_files(const std::filesystem::path& parent_directory,
                             const std::vector<std::string>& names) {
  const std::filesystem::path directory = parent_directory / kMarkerDirectoryName;
  if (mkdir(directory.c_str(), 0700) == 0) {
    struct stat parent_status {};
    if (stat(parent_directory.c_str(), &parent_status) == 0) {
      std::ignore = chown(directory.c_str(), parent_status.st_uid, parent_status.st_gid);
    }
    RETURN_IF_ERROR(sync_directory(parent_directory));
  } else if (errno != EEXIST) {
    return make_system_error("cannot create " + directory.string());
  }
  for (const std::string& name : names) {
    const std::filesystem::path path = directory / name;
    if (!FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)) &&
        errno != EEXIST) {
      return make_system_error("cannot create " + path.string());
    }
  }
  return sync_directory(directory);
}

Result<std::vector<std::string>> list_marker_files(const std::filesystem::path& parent_directory) {
  const std::filesystem::path directory = parent_directory / kMarkerDirectoryName;
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  std::error_code link_error;  // A dangling link names records that are not mounted.
  if (error &&
      (error != std::errc::no_such_file_or_directory || is_symlink(directory, link_error))) {
    return Error{fmt::format("cannot list {}: {}", directory.string(), error.message())};
  }
  return names;
}

}  // namespace fleetbrain

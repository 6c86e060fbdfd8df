#include "storage/pinned_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

namespace fleetbrain {
namespace {

constexpr std::string_view kPinnedPathPrefix = "/proc/self/fd/";

}  // namespace

Result<PinnedDirectory> PinnedDirectory::open_directory(const std::filesystem::path& path) {
  PinnedDirectory directory;
  directory.original_path_ = path;
  directory.descriptor_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.descriptor_) {
    return make_system_error("cannot open " + path.string());
  }
  struct stat status {};
  if (stat(directory.get_pinned_path().c_str(), &status) != 0) {
    return make_system_error(fmt::format("cannot access {} through /proc", path.string()));
  }
  directory.device_ = status.st_dev;
  directory.inode_ = status.st_ino;
  return directory;
}

std::filesystem::path PinnedDirectory::get_pinned_path() const {
  return fmt::format("{}{}", kPinnedPathPrefix, descriptor_.get());
}

Result<> PinnedDirectory::check_original_path() const {
  struct stat status {};
  if (stat(original_path_.c_str(), &status) == 0
          ? status.st_dev != device_ || status.st_ino != inode_
          : errno == ENOENT || errno == ENOTDIR) {
    return Error{fmt::format(
        "{} is no longer the directory that this process opened: a volume was mounted or "
        "unmounted, or the directory was moved or deleted",
        original_path_.string())};
  }
  return {};
}

std::string resolve_pinned_paths(std::string message) {
  for (std::size_t offset = message.find(kPinnedPathPrefix); offset != std::string::npos;
       offset = message.find(kPinnedPathPrefix, offset + 1)) {
    const std::size_t length =
        message.find_first_not_of("0123456789", offset + kPinnedPathPrefix.size()) - offset;
    std::error_code error;
    const std::string path = std::filesystem::read_symlink(message.substr(offset, length), error);
    if (!error) {
      message.replace(offset, length, path);
    }
  }
  return message;
}

}  // namespace fleetbrain

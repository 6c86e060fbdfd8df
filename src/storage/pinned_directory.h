#pragma once

#include <filesystem>
#include <string>

#include "fleetbrain/result.h"
#include "support/common/file.h"

namespace fleetbrain {

// Holds a directory by its descriptor, so that a later mount, rename or changed symbolic link
// cannot redirect writes and deletions to another directory.
class PinnedDirectory {
 public:
  static Result<PinnedDirectory> open_directory(const std::filesystem::path& path);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // A path in /proc/self/fd that names this directory for the lifetime of the object.
  [[nodiscard]] std::filesystem::path get_pinned_path() const;
  // Fails if the path that was opened now names another directory, or none. Another error of `stat`
  // proves neither, and is ignored.
  [[nodiscard]] Result<> check_original_path() const;

 private:
  PinnedDirectory() = default;

  std::filesystem::path original_path_;
  FileDescriptor descriptor_;
  dev_t device_ = 0;
  ino_t inode_ = 0;
};

// Replaces each pinned path in `message` with the directory's real path.
std::string resolve_pinned_paths(std::string message);

}  // namespace fleetbrain

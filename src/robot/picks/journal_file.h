#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <string>

#include "robot/platform/robot_environment.h"
#include "support/common/file.h"
#include "support/common/process_descriptor.h"

namespace fleetbrain {

// The outcome journal on disk, locked against other processes. It is held by descriptor, and never
// overwrites a file that it has neither read nor written. Its functions block.
class JournalFile {
 public:
  // Follows symbolic links, and creates the file if it is absent. Fails if it is in use, is a mount
  // point or a text file, or has records of a newer version. The file system may be read-only.
  static Result<JournalFile> open_journal(const std::filesystem::path& path);

  // As read by open_journal. Its grip record is stale if the last write_bytes did not succeed.
  [[nodiscard]] const std::string& get_initial_content() const { return initial_content_; }
  // Returns once the bytes are synced to the file that the path names. Fails while the path names
  // another file with content, as after a late mount. After a failure, `mode` must be kReplace.
  Result<> write_bytes(JournalWriteMode mode, std::string_view bytes);

 private:
  struct Location {
    std::filesystem::path path;  // Its last component is not a symbolic link.
    ProcessDescriptor directory;
    ProcessDescriptor lock;  // A separate file, because a replacement changes the journal's inode.
  };

  JournalFile(std::filesystem::path path, Location location)
      : path_(std::move(path)), location_(std::move(location)) {}

  // Does not take the lock.
  static Result<Location> open_location(std::filesystem::path path);
  Result<> read_initial_content();
  [[nodiscard]] bool is_mount_point() const;
  [[nodiscard]] bool is_own_file(const struct stat& status) const;
  // Returns whether `path`, relative to `directory`, names file_. Fails if it names other data.
  [[nodiscard]] Result<bool> identify_file(int directory, const std::filesystem::path& path) const;
  // Moves location_ to the directory that path_ names now.
  Result<> update_location();
  Result<> write_and_verify(JournalWriteMode mode, std::string_view bytes);
  Result<> append_bytes(std::string_view bytes);
  Result<> replace_content(std::string_view bytes);

  std::filesystem::path path_;  // Absolute, with its symbolic links unresolved.
  Location location_;
  std::optional<ProcessDescriptor> file_;  // Keeps the inode number from being reused.
  std::optional<std::size_t> file_size_;   // Unknown after a failed append.
  std::string initial_content_;
};

}  // namespace fleetbrain

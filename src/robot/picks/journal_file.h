#pragma once

#include <filesystem>
#include <string>

#include "robot/platform/robot_environment.h"
#include "support/common/file.h"
#include "support/common/process_descriptor.h"

namespace fleetbrain {

// The outcome journal on disk, locked against other processes. Its functions block.
class JournalFile {
 public:
  // Creates the file if it is absent. Fails if it is in use, is a text file, or has records of a
  // newer version.
  static Result<JournalFile> open_journal(const std::filesystem::path& path);

  // As read by open_journal.
  [[nodiscard]] const std::string& get_initial_content() const { return initial_content_; }
  // Returns once the bytes are synced.
  Result<> write_bytes(JournalWriteMode mode, std::string_view bytes) const;

 private:
  JournalFile(std::filesystem::path path, ProcessDescriptor lock, std::string content)
      : path_(std::move(path)), lock_(std::move(lock)), initial_content_(std::move(content)) {}

  std::filesystem::path path_;
  ProcessDescriptor lock_;  // A separate file, because a replacement changes the journal's inode.
  std::string initial_content_;
};

}  // namespace fleetbrain

#pragma once

#include <filesystem>
#include <memory>

#include "support/common/file.h"

namespace fleetbrain {

// A backup or an archive with mode 0600, which gets its name only when it is complete and synced.
class OutputFile {
 public:
  // Fails if `path` exists. Until finish_file the file is `path`.partial, which replaces that of an
  // interrupted run.
  static Result<std::unique_ptr<OutputFile>> create_file(const std::filesystem::path& path);
  // Removes an unfinished file.
  ~OutputFile();

  Result<> write_bytes(std::string_view bytes) { return write_all(file_.get(), bytes); }
  Result<> finish_file();

 private:
  OutputFile() = default;

  std::filesystem::path path_;
  std::filesystem::path partial_path_;
  FileDescriptor file_;
};

}  // namespace fleetbrain

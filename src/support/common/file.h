#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "fleetbrain/result.h"

namespace fleetbrain {

// Owns a file descriptor; -1 means none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (descriptor_ >= 0) {
      close(descriptor_);
    }
  }

  explicit operator bool() const { return descriptor_ >= 0; }
  [[nodiscard]] int get() const { return descriptor_; }

 private:
  int descriptor_;
};

// Returns "<context>: <text of errno>".
Error make_system_error(const std::string& context);

// Fails if the file is larger than `max_bytes`.
Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_bytes = 64 << 20);

// Writes all of `bytes`, continuing after short writes and interruptions.
Result<> write_all(int descriptor, std::string_view bytes);

// Makes the creations, renames and removals in the directory `path` durable.
Result<> sync_directory(const std::filesystem::path& path);

// Creates the directory `path` with mode 0700, and its missing parents. Syncs each new entry.
Result<> create_durable_directory(const std::filesystem::path& path);

// Replaces `path` atomically and durably: after a crash it holds the old or the new content.
Result<> replace_file(const std::filesystem::path& path, std::string_view content,
                      mode_t mode = 0644);

// The same for a file that exists. Follows a symbolic link, and keeps the mode, and also the owner
// if the caller may set it.
Result<> update_file(const std::filesystem::path& path, std::string_view content);

// Waits for an advisory lock on the file `path`, which lasts until the descriptor is closed or the
// file is replaced. Hold it from reading the file until update_file.
Result<FileDescriptor> lock_file(const std::filesystem::path& path);

}  // namespace fleetbrain

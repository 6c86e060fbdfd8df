#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "common/file.h"
#include "common/random.h"

namespace fleetbrain {

// Records what fsync and fdatasync have made durable under one directory, and writes the images
// that a power loss could leave of it. It replaces both functions in the whole program, shared
// libraries included, so the code under test is unmodified. Only one instance may exist at a time.
class SyncRecorder {
 public:
  // Runs at the start of each sync, while all other syncs wait. Returns false to fail it with EIO.
  using SyncHook = std::function<bool(SyncRecorder& recorder)>;

  // The current content of `root_directory` counts as durable.
  explicit SyncRecorder(const std::filesystem::path& root_directory, SyncHook hook = {});
  SyncRecorder(const SyncRecorder&) = delete;
  SyncRecorder& operator=(const SyncRecorder&) = delete;
  ~SyncRecorder();

  // Writes only what was synced to `image_directory`, which is absent or empty.
  void write_synced_image(const std::filesystem::path& image_directory);
  // Also keeps a random part of the rest. Each directory has its synced or its current entries.
  // Each file keeps a prefix of what was appended, and a ".log" file can lose any unsynced block.
  void write_random_image(const std::filesystem::path& image_directory, Random& random);

  // Implements fsync and fdatasync.
  static int sync_descriptor(int descriptor);

 private:
  using Entries = std::map<std::string, ino_t>;

  struct Inode {
    FileDescriptor descriptor;  // Keeps a removed file readable, and its number from being reused.
    bool is_directory = false;
    std::string synced_content;
    Entries synced_entries;
  };

  // Returns 0 if `path` does not exist.
  ino_t track_inode(const std::filesystem::path& path);
  Entries read_entries(const Inode& directory);
  void mark_synced(Inode& inode, bool is_recursive);
  // A null `random` keeps nothing that is unsynced.
  void write_image(const Inode& inode, const std::filesystem::path& path, Random* random);

  SyncHook hook_;
  std::map<ino_t, Inode> inodes_;
  ino_t root_number_;
};

}  // namespace fleetbrain

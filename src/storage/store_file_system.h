#pragma once

#include <rocksdb/file_system.h>

#include <map>
#include <mutex>
#include <set>

#include "storage/key_value_store.h"
#include "storage/pinned_directory.h"

namespace fleetbrain {

// Throws a StorageFailure whose message has real paths in place of pinned ones.
[[noreturn]] void throw_storage_failure(StorageFailure::Kind kind, std::string message);

// Throws kInputOutput if `result` is an error.
template <typename Value>
void check_storage_result(const Result<Value>& result) {
  if (!result) {
    throw_storage_failure(StorageFailure::Kind::kInputOutput, result.error().message);
  }
}

// RocksDB's access to the directory of one open store. It deletes only files that were there at the
// start or that it has created, and it decides the kind of each failure. Thread-safe.
class StoreFileSystem : public rocksdb::FileSystemWrapper {
 public:
  using Status = rocksdb::IOStatus;
  using Options = rocksdb::IOOptions;
  using Context = rocksdb::IODebugContext;

  // Locks `directory`, because the store is checked before RocksDB locks it. Throws StorageFailure.
  explicit StoreFileSystem(const std::filesystem::path& directory);
  ~StoreFileSystem() override;

  [[nodiscard]] std::filesystem::path get_path() const { return directory_.get_pinned_path(); }
  [[nodiscard]] const PinnedDirectory& get_directory() const { return directory_; }
  // The names that the directory had at construction.
  [[nodiscard]] const std::vector<std::string>& get_initial_names() const { return initial_names_; }

  // Throws kInputOutput if the store's path no longer names its directory.
  void check_directory() const { check_storage_result(directory_.check_original_path()); }
  // Returns the names of the write-ahead logs and manifests in use that another process has
  // deleted, moved, replaced or truncated.
  std::set<std::string> find_lost_files();
  // Throws StorageFailure unless `status` is OK. RocksDB reports some failed system calls with the
  // codes of damage, so the kind is kCorruption only if none has failed, except with ENOENT.
  void check_status(const rocksdb::Status& status, std::string_view operation) const;

  [[nodiscard]] const char* Name() const override { return "StoreFileSystem"; }
  Status NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSSequentialFile>* file,
                           Context* context) override;
  Status NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                             Context* context) override;
  Status NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                         std::unique_ptr<rocksdb::FSWritableFile>* file, Context* context) override;
  Status GetFileSize(const std::string& path, const Options& options, std::uint64_t* size,
                     Context* context) override;
  Status FileExists(const std::string& path, const Options& options, Context* context) override;
  Status GetChildren(const std::string& path, const Options& options,
                     std::vector<std::string>* names, Context* context) override;
  Status DeleteFile(const std::string& path, const Options& options, Context* context) override;

 private:
  struct FileState {
    ino_t inode = 0;
    off_t size = 0;
  };

  Status watch_file(const std::filesystem::path& path);
  Status record_failure(Status status);

  PinnedDirectory directory_;
  std::vector<std::string> initial_names_;
  mutable std::mutex mutex_;  // Guards the members below.
  std::set<std::string> owned_names_;
  std::map<std::string, FileState> watched_files_;  // By name, as of the last check.
  std::set<std::string> lost_names_;
  Status failed_call_status_;
};

}  // namespace fleetbrain

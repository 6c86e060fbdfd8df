#include "storage/store_file_system.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "storage/log_file.h"

namespace fleetbrain {
namespace {

PinnedDirectory pin_directory(const std::filesystem::path& path) {
  Result<PinnedDirectory> directory = PinnedDirectory::open_directory(path);
  check_storage_result(directory);
  return *std::move(directory);
}

// RocksDB's own listing reports EACCES as an absent directory.
rocksdb::IOStatus list_names(const std::string& path, std::vector<std::string>& names) {
  names.clear();
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  return error ? rocksdb::IOStatus::IOError("cannot list " + path, error.message())
               : rocksdb::IOStatus::OK();
}

}  // namespace

void throw_storage_failure(StorageFailure::Kind kind, std::string message) {
  throw StorageFailure(kind, resolve_pinned_paths(std::move(message)));
}

StoreFileSystem::StoreFileSystem(const std::filesystem::path& directory)
    : FileSystemWrapper(Default()), directory_(pin_directory(directory)) {
  if (flock(directory_.get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    throw_storage_failure(StorageFailure::Kind::kInputOutput,
                          make_system_error("cannot lock " + directory.string()).message);
  }
  check_status(list_names(get_path(), initial_names_), "opening");
  owned_names_.insert(initial_names_.begin(), initial_names_.end());
}

// A forked child's copy of the descriptor would keep the lock.
StoreFileSystem::~StoreFileSystem() { flock(directory_.get_descriptor(), LOCK_UN); }

std::set<std::string> StoreFileSystem::find_lost_files() {
  const std::lock_guard lock(mutex_);
  for (auto& [name, state] : watched_files_) {
    struct stat status {};
    if (fstatat(directory_.get_descriptor(), name.c_str(), &status, 0) == 0
            ? status.st_ino != state.inode ||
                  status.st_size < std::exchange(state.size, status.st_size)
            : errno == ENOENT) {
      lost_names_.insert(name);
    }
  }
  return lost_names_;
}

void StoreFileSystem::check_status(const rocksdb::Status& status,
                                   std::string_view operation) const {
  if (status.ok()) {
    return;
  }
  check_directory();  // A quarantine would move the other directory.
  const std::lock_guard lock(mutex_);
  // A damaged or missing CURRENT, manifest or table file is reported under any of these codes.
  const bool has_damage_code = status.IsCorruption() || status.IsNotFound() ||
                               status.IsPathNotFound() || status.IsInvalidArgument() ||
                               status.IsNotSupported();
  const bool hides_failed_call = has_damage_code && !failed_call_status_.ok();
  throw_storage_failure(
      has_damage_code && !hides_failed_call ? StorageFailure::Kind::kCorruption
                                            : StorageFailure::Kind::kInputOutput,
      fmt::format("{} failed: {}", operation,
                  hides_failed_call ? failed_call_status_.ToString() : status.ToString()));
}

StoreFileSystem::Status StoreFileSystem::NewSequentialFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSSequentialFile>* file, Context* context) {
  return record_failure(target()->NewSequentialFile(path, options, file, context));
}

StoreFileSystem::Status StoreFileSystem::NewRandomAccessFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSRandomAccessFile>* file, Context* context) {
  return record_failure(target()->NewRandomAccessFile(path, options, file, context));
}

StoreFileSystem::Status StoreFileSystem::NewWritableFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSWritableFile>* file, Context* context) {
  const std::string name = std::filesystem::path(path).filename();
  const bool is_present = FileExists(path, options.io_options, context).ok();
  {
    const std::lock_guard lock(mutex_);
    if (is_present && !owned_names_.contains(name)) {
      return Status::IOError("another process has created " + path);
    }
    owned_names_.insert(name);
  }
  if (!path.ends_with(".log")) {
    const Status status = target()->NewWritableFile(path, options, file, context);
    return status.ok() && name.starts_with("MANIFEST-") ? watch_file(path) : status;
  }
  FileDescriptor descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (!descriptor) {
    return Status::IOError(make_system_error("cannot create " + path).message);
  }
  *file = std::make_unique<LogFile>(path, std::move(descriptor));
  return watch_file(path);
}

StoreFileSystem::Status StoreFileSystem::GetFileSize(const std::string& path,
                                                     const Options& options, std::uint64_t* size,
                                                     Context* context) {
  return record_failure(target()->GetFileSize(path, options, size, context));
}

// RocksDB's own test reports EACCES and ELOOP as an absent file.
StoreFileSystem::Status StoreFileSystem::FileExists(const std::string& path, const Options& options,
                                                    Context* context) {
  std::uint64_t size = 0;
  const Status status = GetFileSize(path, options, &size, context);
  return status.IsPathNotFound() ? Status::NotFound() : status;
}

StoreFileSystem::Status StoreFileSystem::GetChildren(const std::string& path,
                                                     const Options& /*options*/,
                                                     std::vector<std::string>* names,
                                                     Context* /*context*/) {
  return record_failure(list_names(path, *names));
}

StoreFileSystem::Status StoreFileSystem::DeleteFile(const std::string& path, const Options& options,
                                                    Context* context) {
  const std::string name = std::filesystem::path(path).filename();
  {
    const std::lock_guard lock(mutex_);
    if (!owned_names_.contains(name)) {
      return Status::IOError(path + " is not a file of this store");
    }
    watched_files_.erase(name);
  }
  Status status = target()->DeleteFile(path, options, context);
  if (status.ok()) {
    const std::lock_guard lock(mutex_);
    owned_names_.erase(name);
  }
  return status;
}

StoreFileSystem::Status StoreFileSystem::watch_file(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) {
    return Status::IOError(make_system_error("cannot stat " + path.string()).message);
  }
  const std::lock_guard lock(mutex_);
  watched_files_[path.filename()] = {.inode = status.st_ino};
  return Status::OK();
}

StoreFileSystem::Status StoreFileSystem::record_failure(Status status) {
  if (!status.ok() && !status.IsPathNotFound()) {
    const std::lock_guard lock(mutex_);
    failed_call_status_ = status;
  }
  return status;
}

}  // namespace fleetbrain

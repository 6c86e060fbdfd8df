#pragma once

#include <rocksdb/env.h>
#include <rocksdb/io_status.h>

#include <memory>

namespace fleetbrain {

// An Env that hides I/O errors of write-ahead log files from RocksDB, and keeps the first one.
// Later writes to those files are dropped. Debian builds RocksDB 7.8 with assertions, and one of
// them aborts the process when a log file is written or closed after an error.
class LogFailureLatch {
 public:
  explicit LogFailureLatch(const std::shared_ptr<rocksdb::FileSystem>& file_system);
  ~LogFailureLatch();

  // Must outlive the database.
  [[nodiscard]] rocksdb::Env* get_env() const { return env_.get(); }
  // Check it after each write and sync. Thread-safe.
  [[nodiscard]] rocksdb::IOStatus get_status() const;

 private:
  class State;
  class LatchedFile;
  class FileSystem;

  std::unique_ptr<State> state_;
  std::unique_ptr<rocksdb::Env> env_;
};

}  // namespace fleetbrain

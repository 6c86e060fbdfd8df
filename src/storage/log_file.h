#pragma once

#include <rocksdb/file_system.h>

#include <cstdint>
#include <mutex>
#include <string>

#include "support/common/file.h"

namespace fleetbrain {

// A write-ahead log file with cheap syncs.
//
// Append only copies, because RocksDB calls it under a mutex that every write needs. Sync makes the
// system calls, and keeps zeros ahead of the data: overwriting them changes no metadata, so
// fdatasync takes one disk write instead of two. RocksDB's reader skips zeros. A power loss can
// therefore leave a gap inside the file, at which LogGapFilter stops the replay.
class LogFile : public rocksdb::FSWritableFile {
 public:
  using Status = rocksdb::IOStatus;
  using Options = rocksdb::IOOptions;
  using Context = rocksdb::IODebugContext;

  // `descriptor` is an empty file that is open for writing.
  LogFile(std::string path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  using FSWritableFile::Append;
  Status Append(const rocksdb::Slice& data, const Options& options, Context* context) override;
  Status Flush(const Options& /*options*/, Context* /*context*/) override { return Status::OK(); }
  // May run concurrently with Append, but not with itself or with Close.
  Status Sync(const Options& options, Context* context) override;
  Status Close(const Options& options, Context* context) override;
  [[nodiscard]] bool IsSyncThreadSafe() const override { return true; }

 private:
  Status write_appended_bytes();
  Status write_zeros();
  Status write_at_offset(std::uint64_t offset, std::string_view bytes);
  [[nodiscard]] Status make_error(std::string_view operation) const;

  std::string path_;
  FileDescriptor descriptor_;
  std::uint64_t data_size_ = 0;
  std::uint64_t zeros_end_offset_ = 0;
  std::string write_buffer_;  // Swapped with `appended_bytes_`, so that both keep their capacity.
  std::mutex mutex_;
  std::string appended_bytes_;  // Guarded by `mutex_`.
};

}  // namespace fleetbrain

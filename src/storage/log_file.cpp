#include "storage/log_file.h"

#include <fmt/format.h>

namespace fleetbrain {
namespace {

// A multiple of the 32 KiB blocks of RocksDB's log format. A sync that passes the zeros adds up to
// this many.
constexpr std::uint64_t kZeroExtentBytes = 512 << 10;
// The kernel caches a write in folios of its size, and visits a whole folio at each sync.
constexpr std::uint64_t kZeroWriteBytes = 32 << 10;

}  // namespace

LogFile::Status LogFile::Append(const rocksdb::Slice& data, const Options& /*options*/,
                                Context* /*context*/) {
  const std::lock_guard lock(mutex_);
  appended_bytes_.append(data.data(), data.size());
  return Status::OK();
}

LogFile::Status LogFile::Sync(const Options& /*options*/, Context* /*context*/) {
  // The first sync adds no zeros, because the store of an offline command may need no other.
  const bool has_synced_batch = data_size_ > 0;
  const std::uint64_t old_data_size = data_size_;
  Status status = write_appended_bytes();
  // After a bulk write, the next sync would pass the zeros anyway.
  const bool is_small_write = data_size_ - old_data_size < kZeroExtentBytes / 4;
  if (status.ok() && has_synced_batch && is_small_write && data_size_ > zeros_end_offset_) {
    status = write_zeros();
  } else if (status.ok() && data_size_ == old_data_size && data_size_ < zeros_end_offset_) {
    // A sync without data tests the disk, which fdatasync need not access for a clean file.
    status = write_at_offset(data_size_, std::string(1, '\0'));
  }
  return !status.ok() || fdatasync(descriptor_.get()) == 0 ? status : make_error("sync");
}

LogFile::Status LogFile::Close(const Options& /*options*/, Context* /*context*/) {
  Status status = write_appended_bytes();
  descriptor_ = FileDescriptor();
  return status;
}

LogFile::Status LogFile::write_appended_bytes() {
  write_buffer_.clear();
  {
    const std::lock_guard lock(mutex_);
    write_buffer_.swap(appended_bytes_);
  }
  return write_at_offset(std::exchange(data_size_, data_size_ + write_buffer_.size()),
                         write_buffer_);
}

LogFile::Status LogFile::write_zeros() {
  const std::string zeros(kZeroWriteBytes, '\0');
  zeros_end_offset_ = (data_size_ / kZeroExtentBytes + 1) * kZeroExtentBytes;
  Status status;
  for (std::uint64_t offset = data_size_; status.ok() && offset < zeros_end_offset_;) {
    const std::uint64_t byte_count = kZeroWriteBytes - offset % kZeroWriteBytes;
    status = write_at_offset(offset, std::string_view(zeros).substr(0, byte_count));
    offset += byte_count;
  }
  return status;
}

LogFile::Status LogFile::write_at_offset(std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count =
        pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (byte_count >= 0) {
      bytes.remove_prefix(byte_count);
      offset += byte_count;
    } else if (errno != EINTR) {
      return make_error("write");
    }
  }
  return Status::OK();
}

LogFile::Status LogFile::make_error(std::string_view operation) const {
  const Error error = make_system_error(path_);
  return Status::IOError(fmt::format("cannot {} {}", operation, error.message));
}

}  // namespace fleetbrain

#include "storage/write_buffer.h"

#include "support/common/check.h"

namespace fleetbrain {
namespace {

std::size_t hash_key(std::string_view key) { return absl::Hash<std::string_view>()(key); }

// Fails only for a key or value of 4 GiB.
rocksdb::Status encode_operation(const WriteBatch::Operation& operation,
                                 rocksdb::WriteBatch& output) {
  using enum WriteBatch::Operation::Kind;
  if (operation.kind == kPut) {
    return output.Put(operation.key, operation.value);
  }
  if (operation.kind == kErase) {
    return output.Delete(operation.key);
  }
  // An empty range would take a sequence number that no table file records, like a lost write.
  return operation.key == operation.value ? rocksdb::Status::OK()
                                          : output.DeleteRange(operation.key, operation.value);
}

}  // namespace

WriteBuffer::~WriteBuffer() { write_batches().PermitUncheckedError(); }

std::size_t WriteBuffer::add_batch(const WriteBatch& batch) {
  const std::lock_guard lock(mutex_);
  const std::size_t old_size = queued_.batch.GetDataSize();
  queued_.key_hashes.reserve(queued_.key_hashes.size() + batch.operations.size());
  for (const WriteBatch::Operation& operation : batch.operations) {
    CHECK(encode_operation(operation, queued_.batch).ok());
    queued_.key_hashes.insert(hash_key(operation.key));
    queued_.erases_range |= operation.kind == WriteBatch::Operation::Kind::kEraseRange;
  }
  return queued_.batch.GetDataSize() - old_size;
}

std::size_t WriteBuffer::get_queued_bytes() const {
  const std::lock_guard lock(mutex_);
  return queued_.batch.GetDataSize();
}

bool WriteBuffer::may_change_key(std::string_view key) const {
  const std::size_t key_hash = hash_key(key);
  const std::lock_guard lock(mutex_);
  return !status_.ok() || queued_.may_change_key(key_hash) || writing_.may_change_key(key_hash);
}

rocksdb::Status WriteBuffer::write_batches() {
  const std::lock_guard write_lock(write_mutex_);
  std::unique_lock lock(mutex_);
  if (!status_.ok() || queued_.batch.Count() == 0) {
    return status_;
  }
  std::swap(queued_, writing_);
  lock.unlock();
  const rocksdb::Status status = database_.Write({}, &writing_.batch);
  writing_.batch.Clear();
  lock.lock();
  writing_.key_hashes.clear();
  writing_.erases_range = false;
  status_ = status;
  return status_;
}

}  // namespace fleetbrain

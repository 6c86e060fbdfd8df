#pragma once

#include <absl/container/flat_hash_set.h>
#include <rocksdb/db.h>
#include <rocksdb/write_batch.h>

#include <mutex>

#include "storage/key_value_store.h"

namespace fleetbrain {

// Collects batches, so that a thread other than the writing one can insert them into RocksDB. They
// are written in order, as one atomic batch. Thread-safe.
class WriteBuffer {
 public:
  explicit WriteBuffer(rocksdb::DB& database) : database_(database) {}
  // Writes the remaining batches, and ignores a failure.
  ~WriteBuffer();

  // Returns the encoded size of `batch`.
  std::size_t add_batch(const WriteBatch& batch);
  [[nodiscard]] std::size_t get_queued_bytes() const;
  // If this is false, the database shows every added change of `key`.
  [[nodiscard]] bool may_change_key(std::string_view key) const;
  // On success, the database shows every added batch. After a failure, each call fails and
  // may_change_key is always true.
  rocksdb::Status write_batches();

 private:
  struct Changes {
    [[nodiscard]] bool may_change_key(std::size_t key_hash) const {
      return erases_range || key_hashes.contains(key_hash);
    }

    rocksdb::WriteBatch batch;
    absl::flat_hash_set<std::size_t> key_hashes;
    bool erases_range = false;
  };

  rocksdb::DB& database_;
  std::mutex write_mutex_;    // Held during a write, and locked before `mutex_`.
  mutable std::mutex mutex_;  // Guards the members below, except `writing_.batch`.
  Changes queued_;
  Changes writing_;
  rocksdb::Status status_;
};

}  // namespace fleetbrain

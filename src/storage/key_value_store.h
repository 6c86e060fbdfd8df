#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "fleetbrain/identifiers.h"

namespace fleetbrain {

// Thrown by any method of this file. It is an exception so that a failed read can never be taken
// for an absent key. The store must be destroyed afterwards.
class StorageFailure : public std::runtime_error {
 public:
  // kNewerVersion: only a newer build can continue, so reopening the store is futile.
  enum class Kind { kInputOutput, kCorruption, kUnsupportedFormat, kNewerVersion };

  StorageFailure(Kind kind, const std::string& message) : runtime_error(message), kind_(kind) {}
  [[nodiscard]] Kind get_kind() const { return kind_; }

 private:
  Kind kind_;
};

// Changes that are applied in order and survive a crash together or not at all.
struct WriteBatch {
  struct Operation {
    enum class Kind { kPut, kErase, kEraseRange };
    Kind kind;
    std::string key;
    std::string value;  // For kEraseRange, the exclusive end key.
  };
  std::vector<Operation> operations;

  void put_value(std::string key, std::string value) {
    operations.push_back({Operation::Kind::kPut, std::move(key), std::move(value)});
  }
  void erase_value(std::string key) {
    operations.push_back({Operation::Kind::kErase, std::move(key), {}});
  }
  void erase_range(std::string begin_key, std::string end_key) {
    operations.push_back({Operation::Kind::kEraseRange, std::move(begin_key), std::move(end_key)});
  }
};

class KeyValueReader {
 public:
  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~KeyValueReader() = default;
  virtual std::optional<std::string> get_value(std::string_view key) = 0;
  // Visits the keys in [begin_key, end_key) in ascending byte order. `visitor` must not write.
  // Keys that erase_range has removed can take as long as those that are visited.
  virtual void scan_range(std::string_view begin_key, std::string_view end_key,
                          const Visitor& visitor) = 0;
};

// Chosen by the caller of start_sync; unique within a process.
using SyncId = Identifier<struct SyncIdTag, std::uint64_t>;

struct SyncCompletion {
  SiteId site_id;
  SyncId sync_id;
  std::string error_message;  // Empty on success.
  StorageFailure::Kind error_kind = StorageFailure::Kind::kInputOutput;
};

// An ordered map on a disk. A crash keeps a prefix of the batches that includes every synced one.
// Not thread-safe.
class KeyValueStore : public KeyValueReader {
 public:
  using KeyLister = std::function<std::vector<std::string>()>;

  // Later reads see the batch. After megabytes without a sync, the store syncs by itself. Once
  // start_sync has been called, this waits only briefly for that sync; see is_write_backlogged.
  virtual void write_batch(WriteBatch batch) = 0;
  // True until such a sync has ended. Meanwhile the caller must bound what it writes.
  [[nodiscard]] virtual bool is_write_backlogged() const { return false; }
  // A hint that get_value will soon be called with these keys, most of which are absent.
  // `list_keys` runs on another thread, or never.
  virtual void prefetch_keys(const KeyLister& /*list_keys*/) {}
  // Starts to make all earlier batches durable. The Disk reports one SyncCompletion, never inside
  // this call. At most one sync may be outstanding.
  virtual void start_sync(SyncId sync_id) = 0;
  // The blocking form, for offline tools.
  virtual void sync_now() = 0;
  // Returns a view of the current content that later writes do not change. It must be destroyed
  // before the store.
  virtual std::unique_ptr<KeyValueReader> create_snapshot() = 0;
};

// The data directory of one brain: one store for each site. It must outlive its stores.
class Disk {
 public:
  virtual ~Disk() = default;
  // In ascending order.
  virtual std::vector<SiteId> list_stores() = 0;
  // Creates an empty store if there is none. Everything that the opened store shows is durable.
  virtual std::unique_ptr<KeyValueStore> open_store(SiteId site_id) = 0;
  // Moves a closed store aside, so that the next open_store creates an empty one.
  virtual void quarantine_store(SiteId site_id) = 0;
  // The numbers of the site's quarantined stores that are kept, oldest first. Does not throw.
  virtual std::vector<std::uint32_t> list_quarantined_stores(SiteId /*site_id*/) { return {}; }
};

}  // namespace fleetbrain

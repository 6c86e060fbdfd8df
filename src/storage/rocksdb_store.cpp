#include "storage/rocksdb_store.h"

#include <fmt/format.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <algorithm>
#include <atomic>

#include "storage/absent_key_cache.h"
#include "storage/log_failure_latch.h"
#include "storage/log_gap_filter.h"
#include "storage/store_check.h"
#include "storage/write_buffer.h"
#include "support/common/worker_thread.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kBlockCacheBytes = 128 << 20;
constexpr int kBlockCacheShardBits = 2;
constexpr double kBloomBitsPerKey = 10;
constexpr std::size_t kMemtableBytes = 16 << 20;
constexpr std::size_t kMaxConsecutiveDeletionCount = 16 << 10;
// Bounds the memory of a LogFile, and makes the directory entry of each log file durable before the
// next file is created. The margin covers the appends that a leader sends ahead to a stalled disk.
constexpr std::size_t kMaxUnsyncedBytes = kMemtableBytes / 8;
// Long enough for a working disk to sync that much, and far below the election timeout.
constexpr std::chrono::milliseconds kMaxWriteDelay{50};
// Bounds the insertions that delay one sync or read.
constexpr std::size_t kMaxBufferedBytes = 128 << 10;
// A batch with fewer operations costs the next sync less than waking the helper thread would.
constexpr std::size_t kMinHelperOperationCount = 16;

// RocksDB's own LOG file fails the assertion that LogFailureLatch describes when the disk is full.
// Errors still reach the brain's log, through the status of the next write.
class DiscardingLogger : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

// Indexes and filters are partitioned and live in the block cache, so memory does not grow with
// the history.
rocksdb::BlockBasedTableOptions make_table_options(const std::shared_ptr<rocksdb::Cache>& cache) {
  rocksdb::BlockBasedTableOptions options;
  options.block_cache = cache;
  options.block_size = 8 << 10;
  options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kBloomBitsPerKey));
  options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  options.partition_filters = true;
  options.cache_index_and_filter_blocks = true;
  options.pin_top_level_index_and_filter = true;
  options.pin_l0_filter_and_index_blocks_in_cache = true;
  return options;
}

rocksdb::Options make_options(const std::shared_ptr<rocksdb::Cache>& cache) {
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(cache)));
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;

  // A write only copies to a buffer; the sync thread makes the system calls.
  options.manual_wal_flush = true;
  // Recovery keeps the batches before the first damaged one. The replica treats every disk as
  // possibly old, so it need not tell a torn write from later damage.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  // Recovered batches may be only in the page cache; the flush makes them durable.
  options.avoid_flush_during_recovery = false;
  options.max_bgerror_resume_count = 0;

  // Bounds the memory, and the write-ahead log that a restart replays.
  options.write_buffer_size = kMemtableBytes;
  options.max_write_buffer_number = 6;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.allow_concurrent_memtable_write = false;
  // A write stall blocks the ledger thread, so it starts only when compaction is far behind.
  options.level0_slowdown_writes_trigger = 64;
  options.level0_stop_writes_trigger = 96;
  // Spreads the write-back of table files, which would otherwise delay a log sync.
  options.bytes_per_sync = 1 << 20;

  // A scan steps over every deletion marker, so the table files that a purge writes are compacted
  // at once (journal/decisions/ledger/retention.md). The collector's window advances in steps,
  // hence its slack.
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(kMaxConsecutiveDeletionCount * 9 / 8,
                                                    kMaxConsecutiveDeletionCount));

  // One flush, and further compactions only while they are behind.
  options.max_background_jobs = 4;
  options.max_file_opening_threads = 1;  // RocksDB aborts if only some of several can start.
  options.manifest_preallocation_size = 64 << 10;
  options.info_log = std::make_shared<DiscardingLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// Opening a store turns its write-ahead log into a table file. On a full disk, each retry would
// block the ledger thread for the whole replay before it fails.
void check_free_space(const std::filesystem::path& path, const StoreSummary& summary) {
  std::uintmax_t needed_bytes = 1 << 20;
  std::error_code error;
  for (const std::filesystem::path& log_path : summary.log_paths) {
    const std::uintmax_t size = std::filesystem::file_size(log_path, error);
    needed_bytes += error ? 0 : size;
  }
  const std::uintmax_t available_bytes = std::filesystem::space(path, error).available;
  if (!error && available_bytes < needed_bytes) {
    throw_storage_failure(StorageFailure::Kind::kInputOutput,
                          fmt::format("opening {} needs {} bytes of disk space, and {} are free",
                                      path.string(), needed_bytes, available_bytes));
  }
}

// Checks the store, and then deletes its obsolete table files. DB::Open would delete them only
// after the replay, which may need their space, and would not sync the deletion.
StoreSummary prepare_directory(const StoreFileSystem& file_system,
                               const rocksdb::Options& options) {
  const std::filesystem::path path = file_system.get_path();
  StoreSummary summary = check_store(file_system, options);
  for (const std::filesystem::path& table_path : summary.obsolete_table_paths) {
    file_system.check_status(options.env->DeleteFile(table_path), "opening " + path.string());
  }
  if (!summary.obsolete_table_paths.empty()) {
    check_storage_result(sync_directory(path));
  }
  check_free_space(path, summary);
  return summary;
}

std::optional<std::string> read_value(const StoreFileSystem& file_system, rocksdb::DB& database,
                                      const rocksdb::ReadOptions& options, std::string_view key) {
  std::string value;
  const rocksdb::Status status = database.Get(options, key, &value);
  if (status.IsNotFound()) {
    return std::nullopt;
  }
  file_system.check_status(status, "read");
  return value;
}

// An iterator of RocksDB 7.8 that applies range deletions can lose a read error, and then skips the
// rest of a level with an OK status (fixed upstream by pull requests 11782 and 11785). The scan
// therefore follows an iterator that ignores them, and reports every error. A key that the other
// iterator omits counts as erased only if a point read agrees. So each key of an erased range
// costs one read until a compaction removes it.
void read_range(const StoreFileSystem& file_system, rocksdb::DB& database,
                rocksdb::ReadOptions options, std::string_view begin_key, std::string_view end_key,
                const KeyValueReader::Visitor& visitor) {
  const rocksdb::Slice upper_bound(end_key);
  options.iterate_upper_bound = &upper_bound;
  rocksdb::ReadOptions unfiltered_options = options;
  unfiltered_options.ignore_range_deletions = true;
  const std::unique_ptr<rocksdb::Iterator> filtered(database.NewIterator(options));
  const std::unique_ptr<rocksdb::Iterator> unfiltered(database.NewIterator(unfiltered_options));
  filtered->Seek(begin_key);
  for (unfiltered->Seek(begin_key); unfiltered->Valid(); unfiltered->Next()) {
    const std::string_view key = unfiltered->key().ToStringView();
    if (filtered->Valid() && filtered->key() == unfiltered->key()) {
      filtered->Next();
    } else if (!read_value(file_system, database, options, key)) {
      continue;
    }
    if (!visitor(key, unfiltered->value().ToStringView())) {
      return;
    }
  }
  file_system.check_status(unfiltered->status(), "scan");
}

class RocksdbSnapshot : public KeyValueReader {
 public:
  RocksdbSnapshot(const StoreFileSystem& file_system, rocksdb::DB& database)
      : file_system_(file_system), database_(database) {
    options_.snapshot = database.GetSnapshot();
    // A transfer reads each block once, and must not evict the working set.
    options_.fill_cache = false;
  }
  RocksdbSnapshot(const RocksdbSnapshot&) = delete;
  RocksdbSnapshot& operator=(const RocksdbSnapshot&) = delete;
  ~RocksdbSnapshot() override { database_.ReleaseSnapshot(options_.snapshot); }

  std::optional<std::string> get_value(std::string_view key) override {
    return read_value(file_system_, database_, options_, key);
  }
  void scan_range(std::string_view begin_key, std::string_view end_key,
                  const Visitor& visitor) override {
    read_range(file_system_, database_, options_, begin_key, end_key, visitor);
  }

 private:
  const StoreFileSystem& file_system_;
  rocksdb::DB& database_;
  rocksdb::ReadOptions options_;
};

class RocksdbStore : public KeyValueStore {
 public:
  RocksdbStore(std::shared_ptr<StoreFileSystem> file_system, rocksdb::Options options,
               SiteId site_id, SyncListener listener, bool may_create)
      : file_system_(std::move(file_system)), site_id_(site_id), listener_(std::move(listener)) {
    options.env = log_latch_.get_env();
    const StoreSummary summary = prepare_directory(*file_system_, options);
    options.create_if_missing = may_create && summary.is_new;
    options.wal_filter = &log_gap_filter_.emplace(summary.last_sequence);
    rocksdb::DB* database = nullptr;
    file_system_->check_status(rocksdb::DB::Open(options, file_system_->get_path(), &database),
                               "opening " + file_system_->get_path().string());
    database_.reset(database);
    write_buffer_.emplace(*database_);
  }
  RocksdbStore(const RocksdbStore&) = delete;
  RocksdbStore& operator=(const RocksdbStore&) = delete;

  // The memtables still hold the batches of a lost log, so a flush saves them. If the manifest is
  // lost too, the directory may hold another store by now.
  ~RocksdbStore() override {
    const std::set<std::string> names = file_system_->find_lost_files();
    if (!names.empty() &&
        std::ranges::all_of(names, [](const auto& name) { return name.ends_with(".log"); })) {
      rocksdb::FlushOptions options;
      options.allow_write_stall = true;
      database_->Flush(options).PermitUncheckedError();  // The next open checks the files.
    }
  }

  std::optional<std::string> get_value(std::string_view key) override {
    if (absent_keys_.is_known_absent(key)) {
      return std::nullopt;
    }
    if (write_buffer_->may_change_key(key)) {
      write_buffered_batches();
    }
    return read_value(*file_system_, *database_, {}, key);
  }
  void scan_range(std::string_view begin_key, std::string_view end_key,
                  const Visitor& visitor) override {
    write_buffered_batches();
    read_range(*file_system_, *database_, {}, begin_key, end_key, visitor);
  }

  void write_batch(WriteBatch batch) override {
    file_system_->check_status(log_latch_.get_status(), "write");
    unsynced_bytes_ += write_buffer_->add_batch(batch);
    absent_keys_.invalidate_keys(batch);
    if (unsynced_bytes_ > kMaxUnsyncedBytes && !is_write_backlogged()) {
      sync_backlog();
    } else if (write_buffer_->get_queued_bytes() > kMaxBufferedBytes) {
      write_buffered_batches();
    } else if (batch.operations.size() >= kMinHelperOperationCount) {
      // The next sync reports a failure.
      helper_thread_.post_job([this] { write_buffer_->write_batches().PermitUncheckedError(); });
    }
  }

  [[nodiscard]] bool is_write_backlogged() const override {
    return backlog_sync_.valid() && !is_future_ready(backlog_sync_);
  }

  void prefetch_keys(const KeyLister& list_keys) override {
    helper_thread_.post_job([this, list_keys] {
      absent_keys_.add_absent_keys(list_keys(), std::bind_front(&RocksdbStore::is_absent, this));
    });
  }

  void start_sync(SyncId sync_id) override {
    has_background_syncs_ = true;
    sync_thread_.post_job([this, sync_id] {
      SyncCompletion completion{site_id_, sync_id, {}};
      try {
        sync_in_background();
      } catch (const StorageFailure& failure) {
        completion.error_message = failure.what();
        completion.error_kind = failure.get_kind();
      }
      listener_(std::move(completion));
    });
  }

  void sync_now() override {
    unsynced_bytes_ = 0;
    write_buffered_batches();
    check_files();  // A write can restore the size of a truncated log.
    file_system_->check_status(database_->FlushWAL(/*sync=*/true), "sync");
    file_system_->check_status(log_latch_.get_status(), "sync");
    file_system_->check_directory();  // The next open must find the synced batches.
    check_files();
  }

  std::unique_ptr<KeyValueReader> create_snapshot() override {
    write_buffered_batches();
    return std::make_unique<RocksdbSnapshot>(*file_system_, *database_);
  }

 private:
  void sync_backlog() {
    if (!has_background_syncs_) {
      return sync_now();
    }
    if (backlog_sync_.valid()) {
      backlog_sync_.get();
    }
    backlog_sync_ = sync_thread_.post_task([this] { sync_in_background(); }, [] {});
    if (backlog_sync_.wait_for(kMaxWriteDelay) == std::future_status::ready) {
      backlog_sync_.get();
    }
  }

  // No sync may succeed after a failed one, which the caller may not have seen yet.
  void sync_in_background() {
    if (sync_failure_) {
      throw StorageFailure(sync_failure_->get_kind(), sync_failure_->what());
    }
    try {
      sync_now();
    } catch (const StorageFailure& failure) {
      sync_failure_.emplace(failure.get_kind(), failure.what());
      throw;
    }
  }

  // A failed read is left for get_value to repeat and report.
  bool is_absent(std::string_view key) {
    std::string value;
    return !write_buffer_->may_change_key(key) && database_->Get({}, key, &value).IsNotFound();
  }

  void check_files() {
    if (const std::set<std::string> names = file_system_->find_lost_files(); !names.empty()) {
      file_system_->check_status(
          rocksdb::Status::IOError((file_system_->get_path() / *names.begin()).string() +
                                   " was deleted, replaced or truncated while in use"),
          "sync");
    }
  }

  void write_buffered_batches() {
    file_system_->check_status(write_buffer_->write_batches(), "write");
  }

  std::shared_ptr<StoreFileSystem> file_system_;
  LogFailureLatch log_latch_{file_system_};
  std::optional<LogGapFilter> log_gap_filter_;
  std::atomic<std::size_t> unsynced_bytes_ = 0;  // Written since the newest sync started.
  std::unique_ptr<rocksdb::DB> database_;
  std::optional<WriteBuffer> write_buffer_;
  AbsentKeyCache absent_keys_;
  SiteId site_id_;
  SyncListener listener_;
  bool has_background_syncs_ = false;
  std::future<void> backlog_sync_;
  std::optional<StorageFailure> sync_failure_;  // Only `sync_thread_` uses it.
  // Last, so that they are joined before the database closes.
  WorkerThread sync_thread_{"ledger-sync"};
  WorkerThread helper_thread_{"ledger-helper"};  // Its jobs only save the other threads time.
};

}  // namespace

std::shared_ptr<rocksdb::Cache> make_block_cache() {
  return rocksdb::NewLRUCache(kBlockCacheBytes, kBlockCacheShardBits);
}

std::unique_ptr<KeyValueStore> open_rocksdb_store(std::shared_ptr<StoreFileSystem> file_system,
                                                  SiteId site_id,
                                                  const std::shared_ptr<rocksdb::Cache>& cache,
                                                  SyncListener listener, bool may_create) {
  return std::make_unique<RocksdbStore>(std::move(file_system), make_options(cache), site_id,
                                        std::move(listener), may_create);
}

}  // namespace fleetbrain

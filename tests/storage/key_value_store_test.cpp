#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "fixtures/temporary_directory.h"
#include "sim/disk/memory_disk.h"
#include "storage/rocksdb_disk.h"
#include "storage/store_helpers.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;

class DiskContractTest : public testing::TestWithParam<std::string> {
 protected:
  TemporaryDirectory directory;
  std::unique_ptr<Disk> disk =
      GetParam() == "rocksdb"
          ? std::unique_ptr<Disk>(make_rocksdb_disk(directory.get_path() / "new" / "data"))
          : std::make_unique<sim::MemoryDisk>(1, nullptr);
};

INSTANTIATE_TEST_SUITE_P(Disks, DiskContractTest, testing::Values("rocksdb", "memory"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(DiskContractTest, MatchesReferenceModelAcrossReopens) {
  Random random(3);
  const auto draw_key = [&] { return std::to_string(100 + random.draw_index(60)); };
  Table expected;
  for (int round = 0; round < 4; ++round) {
    const auto store = disk->open_store(kSiteId);
    for (int step = 0; step < 200; ++step) {
      WriteBatch batch;
      const std::string put_key = draw_key();
      batch.put_value(put_key, expected[put_key] = std::to_string(random()));
      const std::string erased_key = draw_key();
      batch.erase_value(erased_key);
      expected.erase(erased_key);
      const auto [begin_key, end_key] = std::minmax({draw_key(), draw_key()});
      if (step % 40 == 0 && begin_key < end_key) {
        batch.erase_range(begin_key, end_key);
        expected.erase(expected.lower_bound(begin_key), expected.lower_bound(end_key));
      }
      store->write_batch(std::move(batch));
      ASSERT_EQ(read_table(*store, begin_key, end_key),
                Table(expected.lower_bound(begin_key), expected.lower_bound(end_key)));
      ASSERT_EQ(store->get_value(put_key).has_value(), expected.contains(put_key));
    }
    store->sync_now();
  }
  EXPECT_EQ(read_table(*disk->open_store(kSiteId)), expected);
}

TEST_P(DiskContractTest, SnapshotIgnoresLaterWrites) {
  const auto store = disk->open_store(kSiteId);
  put_value(*store, "a", "1");
  const auto snapshot = store->create_snapshot();
  put_value(*store, "a", "2");
  put_value(*store, "b", "3");
  EXPECT_EQ(snapshot->get_value("a"), "1");
  EXPECT_EQ(read_table(*snapshot), (Table{{"a", "1"}}));
}

TEST_P(DiskContractTest, QuarantinedStoreIsUnlistedAndReopensEmpty) {
  EXPECT_THAT(disk->list_stores(), ElementsAre());
  put_value(*disk->open_store(SiteId{10}), "a", "1");
  for (int round = 0; round < 2; ++round) {
    put_value(*disk->open_store(kSiteId), "a", "1");
    EXPECT_THAT(disk->list_stores(), ElementsAre(kSiteId, SiteId{10}));
    disk->quarantine_store(kSiteId);
    EXPECT_THAT(disk->list_stores(), ElementsAre(SiteId{10}));
    EXPECT_EQ(read_table(*disk->open_store(kSiteId)), Table{});
  }
}

TEST(RocksdbDiskTest, CompletedSyncIsInTheFiles) {
  const TemporaryDirectory directory;
  std::promise<SyncCompletion> promise;
  const auto disk = make_rocksdb_disk(directory.get_path() / "live", [&](SyncCompletion result) {
    promise.set_value(std::move(result));
  });
  const auto store = disk->open_store(kSiteId);
  put_value(*store, "a", "1");
  store->start_sync(SyncId{42});
  const SyncCompletion completion = promise.get_future().get();
  EXPECT_EQ(completion.site_id, kSiteId);
  EXPECT_EQ(completion.sync_id, SyncId{42});
  EXPECT_EQ(completion.error_message, "");
  // The copy is what a killed process leaves behind.
  std::filesystem::copy(directory.get_path() / "live", directory.get_path() / "copy",
                        std::filesystem::copy_options::recursive);
  EXPECT_EQ(make_rocksdb_disk(directory.get_path() / "copy")->open_store(kSiteId)->get_value("a"),
            "1");
}

TEST(RocksdbDiskTest, StoreInUseIsNotReportedAsCorrupt) {
  const TemporaryDirectory directory;
  const auto disk = make_rocksdb_disk(directory.get_path());
  const auto store = disk->open_store(kSiteId);
  EXPECT_EQ(catch_failure([&] { make_rocksdb_disk(directory.get_path())->open_store(kSiteId); }),
            StorageFailure::Kind::kInputOutput);
}

TEST(RocksdbDiskTest, DamagedOrMissingFileIsReportedAsCorrupt) {
  for (const std::string name_part : {"CURRENT", "MANIFEST", ".sst"}) {
    for (const bool removes_file : {false, true}) {
      const TemporaryDirectory directory;
      const auto disk = make_rocksdb_disk(directory.get_path());
      put_value(*disk->open_store(kSiteId), "a", "1");
      disk->open_store(kSiteId);  // Turns the write-ahead log into a table file.
      for (const auto& file :
           std::filesystem::directory_iterator(directory.get_path() / "site-7")) {
        if (file.path().filename().string().find(name_part) == std::string::npos) {
          continue;
        }
        const std::string garbage(file.file_size(), 'x');
        std::ofstream(file.path()) << garbage;
        if (removes_file) {
          std::filesystem::remove(file.path());
        }
      }
      EXPECT_EQ(catch_failure([&] { disk->open_store(kSiteId)->get_value("a"); }),
                StorageFailure::Kind::kCorruption)
          << name_part << " removes_file=" << removes_file;
    }
  }
}

// Makes each write beyond `byte_count` of any file fail, as a full disk does.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t byte_count) {
    getrlimit(RLIMIT_FSIZE, &old_limit_);
    const rlimit limit{byte_count, old_limit_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() {
    setrlimit(RLIMIT_FSIZE, &old_limit_);
    std::signal(SIGXFSZ, old_handler_);
  }

 private:
  rlimit old_limit_{};
  sighandler_t old_handler_ = std::signal(SIGXFSZ, SIG_IGN);
};

TEST(RocksdbDiskTest, FailedLogWriteIsReportedAndKeepsSyncedBatches) {
  const TemporaryDirectory directory;
  const auto disk = make_rocksdb_disk(directory.get_path());
  auto store = disk->open_store(kSiteId);
  put_value(*store, "a", "synced");
  store->sync_now();
  std::vector<std::optional<StorageFailure::Kind>> failures;
  {
    const FileSizeLimit limit(100);
    put_value(*store, "b", std::string(1000, 'x'));
    failures.push_back(catch_failure([&] { store->sync_now(); }));
    failures.push_back(catch_failure([&] { put_value(*store, "c", "later"); }));
    store.reset();
    failures.push_back(catch_failure([&] { disk->open_store(kSiteId); }));
  }
  EXPECT_THAT(failures, testing::Each(StorageFailure::Kind::kInputOutput));
  EXPECT_EQ(read_table(*disk->open_store(kSiteId)), (Table{{"a", "synced"}}));
}

TEST(RocksdbDiskTest, WritesThatRaceWithAFailingSyncDoNotAbort) {
  for (int round = 0; round < 20; ++round) {
    const TemporaryDirectory directory;
    const auto disk = make_rocksdb_disk(directory.get_path(), [](const SyncCompletion&) {});
    const auto store = disk->open_store(kSiteId);
    const FileSizeLimit limit(100);
    put_value(*store, "a", std::string(1000, 'x'));
    store->start_sync(SyncId{1});
    const auto failure = catch_failure([&] {
      while (true) {
        put_value(*store, "b", "later");
      }
    });
    ASSERT_EQ(failure, StorageFailure::Kind::kInputOutput);
  }
}

// Leaves the keys a and b in one write-ahead log file, and c in the next. Returns the first file,
// and its size before b.
std::pair<std::filesystem::path, std::uint64_t> write_two_log_files(
    const std::filesystem::path& directory) {
  rocksdb::Options options;
  options.create_if_missing = true;
  rocksdb::DB* database = nullptr;
  EXPECT_TRUE(rocksdb::DB::Open(options, directory, &database).ok());
  const std::unique_ptr<rocksdb::DB> owner(database);
  EXPECT_TRUE(database->PauseBackgroundWork().ok());
  EXPECT_TRUE(database->Put({}, "a", "1").ok());
  std::unique_ptr<rocksdb::LogFile> log_file;
  EXPECT_TRUE(database->GetCurrentWalFile(&log_file).ok());
  EXPECT_TRUE(database->Put({}, "b", "2").ok());
  rocksdb::FlushOptions flush_options;
  flush_options.wait = false;
  flush_options.allow_write_stall = true;
  EXPECT_TRUE(database->Flush(flush_options).ok());
  EXPECT_TRUE(database->Put({}, "c", "3").ok());
  return {directory.string() + log_file->PathName(), log_file->SizeFileBytes()};
}

TEST(RocksdbDiskTest, RecoveryStopsAtAGapBetweenLogFiles) {
  for (const bool has_gap : {false, true}) {
    const TemporaryDirectory directory;
    const auto [log_path, size_before_b] = write_two_log_files(directory.get_path() / "site-7");
    Table expected_table = {{"a", "1"}, {"b", "2"}, {"c", "3"}};
    if (has_gap) {
      std::filesystem::resize_file(log_path, size_before_b);
      expected_table = {{"a", "1"}};
    }
    const auto disk = make_rocksdb_disk(directory.get_path());
    for (const std::string key : {"d", "e", "f"}) {
      const auto store = disk->open_store(kSiteId);
      EXPECT_EQ(read_table(*store), expected_table);
      put_value(*store, key, "4");
      store->sync_now();
      expected_table[key] = "4";
    }
  }
}

void write_zeros(const std::filesystem::path& path, std::size_t offset, std::size_t byte_count) {
  std::fstream(path).seekp(static_cast<std::streamoff>(offset)) << std::string(byte_count, '\0');
}

TEST(RocksdbDiskTest, RecoveryStopsAtAZeroedBlockOfALogFile) {
  // With its record header, batch header, tag, key and lengths, each batch fills one block.
  const std::string value(kLogBlockBytes - 7 - 12 - 6, 'x');
  for (const std::size_t block_index : {0, 1}) {
    const TemporaryDirectory directory;
    const auto disk = make_rocksdb_disk(directory.get_path());
    auto store = disk->open_store(kSiteId);
    for (const std::string key : {"a", "b", "c"}) {
      put_value(*store, key, value);
      EXPECT_TRUE(store->get_value(key));  // Keeps the batch from being merged with the next.
    }
    store.reset();
    const std::filesystem::path log_path = list_files(directory.get_path() / "site-7", ".log")[0];
    ASSERT_EQ(std::filesystem::file_size(log_path), 3 * kLogBlockBytes);
    write_zeros(log_path, block_index * kLogBlockBytes, kLogBlockBytes);
    const Table table = read_table(*disk->open_store(kSiteId));
    EXPECT_FALSE(table.contains("c")) << "block_index=" << block_index;
    EXPECT_EQ(table.size(), block_index);
  }
}

TEST(RocksdbDiskTest, RecoveryStopsAtAGapAfterTheEmptyBatchOfAnEarlierRecovery) {
  const TemporaryDirectory directory;
  const std::filesystem::path store_directory = directory.get_path() / "site-7";
  const auto disk = make_rocksdb_disk(directory.get_path());
  auto store = disk->open_store(kSiteId);
  for (const std::string key : {"a", "torn"}) {
    put_value(*store, key, "1");
    EXPECT_TRUE(store->get_value(key));
  }
  store.reset();
  std::filesystem::path log_path = list_files(store_directory, ".log").back();
  write_zeros(log_path, std::filesystem::file_size(log_path) - 4, 4);
  store = disk->open_store(kSiteId);
  log_path = list_files(store_directory, ".log").back();
  const std::size_t empty_record_bytes = std::filesystem::file_size(log_path);
  ASSERT_EQ(empty_record_bytes, 7 + 12);
  for (const std::string key : {"b", "c"}) {
    put_value(*store, key, std::string(kLogBlockBytes - empty_record_bytes - 7 - 12 - 6, 'x'));
    EXPECT_TRUE(store->get_value(key));
  }
  store.reset();
  write_zeros(log_path, empty_record_bytes, kLogBlockBytes - empty_record_bytes);
  store = disk->open_store(kSiteId);
  EXPECT_EQ(store->get_value("a"), "1");
  EXPECT_EQ(read_table(*store).size(), 1);
}

TEST(RocksdbDiskTest, RecoveryStopsAtAnOldestLogFileWithoutBatches) {
  const TemporaryDirectory directory;
  std::filesystem::resize_file(write_two_log_files(directory.get_path() / "site-7").first, 0);
  EXPECT_EQ(read_table(*make_rocksdb_disk(directory.get_path())->open_store(kSiteId)), Table{});
}

TEST(RocksdbDiskTest, MissingOlderLogFileIsReportedAsCorrupt) {
  const TemporaryDirectory directory;
  std::filesystem::remove(write_two_log_files(directory.get_path() / "site-7").first);
  EXPECT_EQ(catch_failure([&] { make_rocksdb_disk(directory.get_path())->open_store(kSiteId); }),
            StorageFailure::Kind::kCorruption);
}

TEST(RocksdbDiskTest, SyncsOverwriteZerosThatRecoveryIgnores) {
  const TemporaryDirectory directory;
  const std::filesystem::path live_directory = directory.get_path() / "live";
  const auto disk = make_rocksdb_disk(live_directory);
  const auto store = disk->open_store(kSiteId);
  Table expected_table;
  std::set<std::uintmax_t> log_sizes;
  for (int index = 0; index < 40; ++index) {
    const std::string key = std::to_string(index);
    put_value(*store, key, expected_table[key] = std::string(20'000 + index, 'x'));
    store->sync_now();
    log_sizes.insert(std::filesystem::file_size(list_files(live_directory / "site-7", ".log")[0]));
  }
  EXPECT_EQ(log_sizes.size(), 3);  // The first batch alone, and two extents.
  std::filesystem::copy(live_directory, directory.get_path() / "copy",
                        std::filesystem::copy_options::recursive);
  EXPECT_TRUE(read_table(*make_rocksdb_disk(directory.get_path() / "copy")->open_store(kSiteId)) ==
              expected_table);
}

TEST(RocksdbDiskTest, ReadsSeeEveryWriteWhileOtherThreadsInsertAndPrefetch) {
  const TemporaryDirectory directory;
  const auto disk = make_rocksdb_disk(directory.get_path());
  const auto store = disk->open_store(kSiteId);
  Random random(5);
  const auto draw_key = [&] { return std::to_string(1000 + random.draw_index(200)); };
  Table expected_table;
  for (int step = 0; step < 3000; ++step) {
    std::vector<std::string> keys(20);
    std::ranges::generate(keys, draw_key);
    store->prefetch_keys([keys] { return keys; });
    WriteBatch batch;
    for (const std::string& key : keys) {
      if (random.draw_index(2) == 0) {
        batch.put_value(key, expected_table[key] = std::to_string(step));
      } else {
        batch.erase_value(key);
        expected_table.erase(key);
      }
    }
    if (step % 500 == 499) {
      batch.erase_range("1", "2");
      expected_table.clear();
    }
    store->write_batch(std::move(batch));
    for (const std::string& key : {draw_key(), draw_key(), keys[0]}) {
      const auto entry = expected_table.find(key);
      ASSERT_EQ(store->get_value(key),
                entry == expected_table.end() ? std::nullopt : std::optional(entry->second))
          << "step=" << step << " key=" << key;
    }
  }
}

// Leaves the keys a, b and c in one table file each, all in the last level.
void write_three_table_files(const std::filesystem::path& directory) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.level_compaction_dynamic_level_bytes = true;
  rocksdb::DB* database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory, &database).ok());
  const std::unique_ptr<rocksdb::DB> owner(database);
  for (const std::string key : {"a", "b", "c"}) {
    ASSERT_TRUE(database->Put({}, key, "1").ok());
    ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
  }
}

TEST(RocksdbDiskTest, ScanReportsADamagedFirstBlockOfALaterTableFile) {
  const TemporaryDirectory directory;
  write_three_table_files(directory.get_path() / "site-7");
  const auto table_paths = list_files(directory.get_path() / "site-7", ".sst");
  ASSERT_EQ(table_paths.size(), 3);
  write_zeros(table_paths[1], 0, 8);
  const auto disk = make_rocksdb_disk(directory.get_path());
  const auto store = disk->open_store(kSiteId);
  EXPECT_EQ(catch_failure([&] { read_table(*store); }), StorageFailure::Kind::kCorruption);
  EXPECT_EQ(catch_failure([&] { read_table(*store->create_snapshot()); }),
            StorageFailure::Kind::kCorruption);
}

TEST(RocksdbDiskTest, LongRunOfDeletionsIsCompactedAway) {
  const TemporaryDirectory directory;
  const auto disk = make_rocksdb_disk(directory.get_path());
  for (const bool is_erasing : {false, true}) {
    WriteBatch batch;
    for (int index = 0; index < 20'000; ++index) {
      is_erasing ? batch.erase_value(std::to_string(index))
                 : batch.put_value(std::to_string(index), "value");
    }
    disk->open_store(kSiteId)->write_batch(std::move(batch));  // The next open flushes it.
  }
  const auto store = disk->open_store(kSiteId);
  const auto list_tables = [&] { return list_files(directory.get_path() / "site-7", ".sst"); };
  for (const BrainTime deadline = read_brain_clock() + 30s;
       !list_tables().empty() && read_brain_clock() < deadline;) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(list_tables(), testing::IsEmpty());
}

void ignore_sync(Duration /*delay*/, SiteId /*site_id*/, SyncId /*sync_id*/) {}

TEST(MemoryDiskTest, PowerLossKeepsSyncedBatchesAndAPrefixOfTheRest) {
  std::set<std::size_t> sizes;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    sim::MemoryDisk disk(seed, ignore_sync);
    auto store = disk.open_store(kSiteId);
    put_value(*store, "0", "synced");
    store->start_sync(SyncId{1});
    put_value(*store, "1", "unsynced");
    put_value(*store, "2", "unsynced");
    EXPECT_EQ(disk.get_durable_value(kSiteId, "0"), std::nullopt);
    ASSERT_TRUE(disk.finish_sync(kSiteId, SyncId{1}));
    EXPECT_EQ(disk.get_durable_value(kSiteId, "0"), "synced");
    EXPECT_EQ(disk.copy_durable_image().tables.at(kSiteId), (Table{{"0", "synced"}}));
    store.reset();
    disk.lose_power();
    const Table table = read_table(*disk.open_store(kSiteId));
    EXPECT_EQ(table.rbegin()->first, std::to_string(table.size() - 1));
    sizes.insert(table.size());
  }
  EXPECT_THAT(sizes, ElementsAre(1, 2, 3));
}

TEST(MemoryDiskTest, FullDiskFailsWritesAndSyncs) {
  sim::MemoryDisk disk(1, ignore_sync);
  const auto store = disk.open_store(kSiteId);
  put_value(*store, "a", "1");
  store->start_sync(SyncId{1});
  disk.set_conditions({.is_full = true});
  EXPECT_NE(disk.finish_sync(kSiteId, SyncId{1})->error_message, "");
  EXPECT_EQ(disk.get_durable_value(kSiteId, "a"), std::nullopt);
  EXPECT_EQ(catch_failure([&] { put_value(*store, "b", "2"); }),
            StorageFailure::Kind::kInputOutput);
}

}  // namespace
}  // namespace fleetbrain

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <semaphore>

#include "fixtures/power_loss/sync_recorder.h"
#include "fixtures/temporary_directory.h"
#include "storage/store_helpers.h"

namespace fleetbrain {
namespace {

// The RocksDB disk that a power loss would leave if it kept nothing that is unsynced.
std::unique_ptr<Disk> lose_power(SyncRecorder& recorder, const TemporaryDirectory& directory) {
  recorder.write_synced_image(directory.get_path() / "image");
  return make_rocksdb_disk(directory.get_path() / "image" / "new" / "data");
}

class PowerLossTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  TemporaryDirectory image_directory;
  std::unique_ptr<Disk> disk = make_rocksdb_disk(directory.get_path() / "new" / "data");
};

TEST_F(PowerLossTest, KeepsASyncedBatchInANewDataDirectory) {
  SyncRecorder recorder(directory.get_path());
  const auto store = disk->open_store(kSiteId);
  put_value(*store, "a", "synced");
  store->sync_now();
  put_value(*store, "b", "unsynced");
  EXPECT_EQ(read_table(*lose_power(recorder, image_directory)->open_store(kSiteId)),
            (Table{{"a", "synced"}}));
}

TEST_F(PowerLossTest, KeepsAStoreWhoseFirstOpenFailedToSyncItsDirectory) {
  std::filesystem::create_directories(directory.get_path() / "new" / "data");
  SyncRecorder recorder(directory.get_path(),
                        [sync_count = 0](SyncRecorder&) mutable { return ++sync_count > 1; });
  EXPECT_THROW(disk->open_store(kSiteId), StorageFailure);
  const auto store = disk->open_store(kSiteId);
  put_value(*store, "a", "synced");
  store->sync_now();
  EXPECT_EQ(lose_power(recorder, image_directory)->open_store(kSiteId)->get_value("a"), "synced");
}

TEST_F(PowerLossTest, KeepsWhatAnOpenedStoreShows) {
  SyncRecorder recorder(directory.get_path());
  put_value(*disk->open_store(kSiteId), "a", "unsynced");
  const auto store = disk->open_store(kSiteId);
  EXPECT_EQ(lose_power(recorder, image_directory)->open_store(kSiteId)->get_value("a"), "unsynced");
}

TEST_F(PowerLossTest, DoesNotUndoAQuarantine) {
  SyncRecorder recorder(directory.get_path());
  disk->open_store(kSiteId);
  disk->quarantine_store(kSiteId);
  EXPECT_THAT(lose_power(recorder, image_directory)->list_stores(), testing::IsEmpty());
}

TEST_F(PowerLossTest, LosesAtMostTwoMebibytesOfAWriterThatNeverSyncs) {
  SyncRecorder recorder(directory.get_path());
  const auto store = disk->open_store(kSiteId);
  for (int index = 0; index < 20; ++index) {
    put_value(*store, std::to_string(index), std::string(256 << 10, 'x'));
  }
  EXPECT_GE(read_table(*lose_power(recorder, image_directory)->open_store(kSiteId)).size(), 20 - 8);
}

// Creates a store, reopens it and fills a memtable. Returns what was synced before any failure.
Table write_until_failure(Disk& disk) {
  Table synced_table;
  try {
    for (const std::size_t padding_bytes : {0, 17 << 20}) {
      const auto store = disk.open_store(kSiteId);
      for (int count = 0; count < 2; ++count) {
        const std::string key = std::to_string(synced_table.size());
        put_value(*store, key, "synced");
        put_value(*store, "~padding", std::string(count == 0 ? padding_bytes : 0, 'x'));
        store->sync_now();
        synced_table[key] = "synced";
      }
    }
  } catch (const StorageFailure& failure) {
    EXPECT_EQ(failure.get_kind(), StorageFailure::Kind::kInputOutput) << failure.what();
  }
  return synced_table;
}

TEST(FailedSyncTest, StoreReopensWithEverySyncedBatchWhicheverSyncFails) {
  // Ends after the first run that has fewer syncs than `failing_number`.
  for (int failing_number = 1, sync_count = 0; sync_count >= failing_number - 1; ++failing_number) {
    SCOPED_TRACE(fmt::format("failing_number={}", failing_number));
    const TemporaryDirectory directory;
    sync_count = 0;
    std::optional<SyncRecorder> recorder(std::in_place, directory.get_path(), [&](SyncRecorder&) {
      return ++sync_count != failing_number;
    });
    const Table synced_table = write_until_failure(*make_rocksdb_disk(directory.get_path()));
    const TemporaryDirectory image_directory;
    recorder->write_synced_image(image_directory.get_path());
    recorder.emplace(directory.get_path());  // Without the hook.
    for (const std::filesystem::path& path : {directory.get_path(), image_directory.get_path()}) {
      EXPECT_THAT(read_table(*make_rocksdb_disk(path)->open_store(kSiteId)),
                  testing::IsSupersetOf(synced_table));
    }
  }
}

// Appends to a log through the real store. Each round opens the image that the previous one has
// left, and loses power at a random sync: of the recovery, of the log, of a flush or a compaction.
// The order of the syncs depends on the threads, so a seed does not always repeat a failure.
class RepeatedPowerLossTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  enum class Workload { kSmallBatches, kBlockSizedBatches, kMemtableSwitch };

  void run_round(int round, Workload workload) {
    const std::filesystem::path live_directory = directory_.get_path() / std::to_string(round);
    std::filesystem::create_directory(live_directory);
    const std::uint64_t min_index = acknowledged_index_ = required_index_;
    has_lost_power_ = false;
    const bool interrupts_recovery = workload != Workload::kMemtableSwitch && draw_count(4) == 1;
    remaining_sync_count_ = interrupts_recovery ? draw_count(10) : 0;
    {
      const SyncRecorder recorder(live_directory, [&](SyncRecorder& self) {
        if (--remaining_sync_count_ == 0) {
          required_index_ = acknowledged_index_;
          self.write_random_image(directory_.get_path() / std::to_string(round + 1), image_random_);
          has_lost_power_ = true;
        }
        return true;
      });
      const auto disk = make_rocksdb_disk(live_directory, [&](const SyncCompletion& completion) {
        EXPECT_EQ(completion.error_message, "");
        acknowledged_index_ = completion.sync_id.value;
        sync_slot_.release();
      });
      const auto store = disk->open_store(kSiteId);
      if (!has_lost_power_) {
        ASSERT_NO_FATAL_FAILURE(check_recovered_store(*store, min_index));
        if (workload == Workload::kMemtableSwitch) {
          fill_memtable(*store);
        }
        if (!interrupts_recovery) {
          remaining_sync_count_ = draw_count(workload == Workload::kMemtableSwitch ? 8 : 3);
        }
        write_until_power_loss(*store, workload, get_log_file_size(live_directory));
      }
    }
    std::filesystem::remove_all(live_directory);
  }

  int draw_count(int max_count) { return 1 + static_cast<int>(random_.draw_index(max_count)); }

 private:
  static constexpr std::uint64_t kRetainedEntryCount = 200;
  static constexpr std::size_t kBulkBatchBytes = 256 << 10;

  static std::string make_entry_key(std::uint64_t index) { return fmt::format("l{:08}", index); }

  static std::size_t get_log_file_size(const std::filesystem::path& data_directory) {
    return std::filesystem::file_size(list_files(data_directory / "site-7", ".log").back());
  }

  // The store must hold the batches up to some index of at least `min_index`, and no other.
  void check_recovered_store(KeyValueStore& store, std::uint64_t min_index) {
    const std::uint64_t last_index = std::stoull(store.get_value("last").value_or("0"));
    ASSERT_GE(last_index, std::max(min_index, recovered_index_));
    ASSERT_LE(last_index, entries_.size());
    entries_.resize(last_index);
    recovered_index_ = last_index;
    Table expected_entries;
    for (std::uint64_t index = last_index; index > 0 && index + kRetainedEntryCount > last_index;
         --index) {
      expected_entries.emplace(make_entry_key(index), entries_[index - 1]);
    }
    ASSERT_EQ(read_table(store, "l0", "l:"), expected_entries);
  }

  // Writes one batch that takes `record_bytes` in the log file, if that is 17 KiB to 2 MiB.
  void append_entry(KeyValueStore& store, std::size_t record_bytes) {
    constexpr std::size_t kUnpaddedRecordBytes = 7 + 12 + 28 + 15 + 21 + 6;
    entries_.push_back(fmt::format("{:016x}", random_()));
    const std::uint64_t index = entries_.size();
    WriteBatch batch;
    batch.put_value(make_entry_key(index), entries_.back());
    batch.put_value("last", fmt::format("{:08}", index));
    const std::uint64_t compacted_index = index - std::min(index, kRetainedEntryCount);
    batch.erase_range(make_entry_key(compacted_index), make_entry_key(compacted_index + 1));
    batch.put_value("p", std::string(record_bytes - kUnpaddedRecordBytes, 'x'));
    store.write_batch(std::move(batch));
    EXPECT_TRUE(store.get_value("last"));  // Keeps the batch from being merged with the next.
  }

  // Stops less than one automatic sync before the switch to the next log file.
  void fill_memtable(KeyValueStore& store) {
    for (std::size_t byte_count = 0; byte_count < 15 << 20; byte_count += kBulkBatchBytes) {
      append_entry(store, kBulkBatchBytes);
    }
  }

  // Block-sized batches each start a block of the log file, where the reader can resume unnoticed.
  void write_until_power_loss(KeyValueStore& store, Workload workload, std::size_t log_file_size) {
    while (!has_lost_power_) {
      for (int count = draw_count(6); count > 0; --count) {
        append_entry(store, workload == Workload::kMemtableSwitch ? kBulkBatchBytes
                            : workload == Workload::kBlockSizedBatches
                                ? kLogBlockBytes - std::exchange(log_file_size, 0)
                                : 100 + random_.draw_index(3000));
      }
      sync_slot_.acquire();
      store.start_sync(SyncId{entries_.size()});
    }
    sync_slot_.acquire();
    sync_slot_.release();
  }

  TemporaryDirectory directory_;
  Random random_{GetParam()};
  Random image_random_{GetParam(), 1};
  std::vector<std::string> entries_;   // The value of each index from 1.
  std::uint64_t recovered_index_ = 0;  // The last index that an opened store has shown.
  std::uint64_t required_index_ = 0;   // `acknowledged_index_` at the last power loss.
  std::atomic<std::uint64_t> acknowledged_index_ = 0;
  std::atomic<int> remaining_sync_count_ = 0;  // Until the power loss; 0 or less for none.
  std::atomic<bool> has_lost_power_ = false;
  std::counting_semaphore<1> sync_slot_{1};  // Held while a sync is outstanding.
};

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedPowerLossTest, testing::Range<std::uint64_t>(1, 5));

TEST_P(RepeatedPowerLossTest, KeepsAPrefixWithEveryAcknowledgedBatch) {
  for (int round = 0; round < 100; ++round) {
    SCOPED_TRACE(fmt::format("seed={} round={}", GetParam(), round));
    const Workload workload = round % 25 == 12     ? Workload::kMemtableSwitch
                              : draw_count(3) == 1 ? Workload::kSmallBatches
                                                   : Workload::kBlockSizedBatches;
    ASSERT_NO_FATAL_FAILURE(run_round(round, workload));
  }
}

}  // namespace
}  // namespace fleetbrain

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "fixtures/power_loss/sync_recorder.h"
#include "fixtures/temporary_directory.h"
#include "storage/store_helpers.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

namespace fs = std::filesystem;
using enum StorageFailure::Kind;
using Files = std::map<std::string, std::string>;  // The content by file name.

// Omits LOCK, which holds no data.
Files read_files(const fs::path& directory) {
  Files files;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    files.emplace(path.filename(), *read_file(path));
  }
  files.erase("LOCK");
  return files;
}

void write_files(const fs::path& directory, const Files& files) {
  fs::create_directories(directory);
  for (const auto& [name, content] : files) {
    std::ofstream(directory / name) << content;
  }
}

// Returns the damaged forms of `content`, by description.
Files make_damaged_contents(const std::string& content, std::size_t offset_count) {
  Files contents;
  const std::size_t size = content.find_last_not_of('\0') + 1;
  for (std::size_t offset = 0; offset < size; offset += size / offset_count + 1) {
    const std::string prefix = content.substr(0, offset);
    contents[fmt::format("cut at {}", offset)] = prefix;
    contents[fmt::format("zeroed from {}", offset)] =
        prefix + std::string(content.size() - offset, '\0');
    std::string& flipped = contents[fmt::format("bit flipped at {}", offset)] = content;
    flipped[offset] = static_cast<char>(flipped[offset] ^ (1 << offset % 8));
  }
  return contents;
}

class StoreFilesTest : public testing::Test {
 protected:
  // Each batch adds one key and overwrites "last", so a hole differs from every prefix.
  void append_batches(KeyValueStore& store, int batch_count) {
    for (int index = 0; index < batch_count; ++index) {
      const std::string key = std::to_string(prefixes.size());
      Table table = prefixes.back();
      WriteBatch batch;
      batch.put_value(key, table[key] = "value");
      batch.put_value("last", table["last"] = key);
      store.write_batch(std::move(batch));
      store.sync_now();
      prefixes.push_back(std::move(table));
    }
  }

  // Makes `batch` the end of a table file, and starts the next log with three batches.
  void write_and_flush(KeyValueStore& store, WriteBatch batch) {
    const fs::path log_path = list_files(store_path, ".log").back();
    batch.operations.insert(batch.operations.begin(), {WriteBatch::Operation::Kind::kPut,
                                                       "~padding", std::string(17 << 20, 'x')});
    store.write_batch(std::move(batch));
    append_batches(store, 3);
    for (const BrainTime deadline = read_brain_clock() + 120s; fs::exists(log_path);) {
      ASSERT_LT(read_brain_clock(), deadline);
      std::this_thread::sleep_for(10ms);
    }
  }

  // Each open turns the previous write-ahead log into a table file.
  Files reopen_and_append(int batch_count) {
    append_batches(*disk->open_store(kSiteId), batch_count);
    return read_files(store_path);
  }

  // Returns the content of a store that consists of `files`, or nothing if it is corrupt.
  std::optional<Table> open_files(const Files& files) {
    fs::remove_all(store_path);
    write_files(store_path, files);
    std::unique_ptr<KeyValueStore> store;
    std::optional<Table> table;
    if (const auto failure = catch_failure([&] {
          store = disk->open_store(kSiteId);
          table = read_table(*store);
        })) {
      EXPECT_EQ(failure, kCorruption);
      EXPECT_TRUE(store || read_files(store_path) == files) << "a refused open has changed files";
      for (const auto& [name, content] : files) {
        EXPECT_TRUE(!name.ends_with(".sst") || fs::exists(store_path / name)) << name;
      }
    }
    return table;
  }

  // Only damage inside a write-ahead log looks like a power loss, and may shorten the store.
  void check_damaged_file(Files files, const std::string& name, const std::string& content) {
    files[name] = content;
    if (const std::optional<Table> table = open_files(files); table && name.ends_with(".log")) {
      EXPECT_THAT(prefixes, testing::Contains(*table));
    } else if (table) {
      EXPECT_EQ(*table, prefixes.back());
    }
  }

  void check_every_damage(const Files& files, const Files& old_files,
                          const std::string& obsolete_name = "") {
    ASSERT_EQ(open_files(files), prefixes.back());
    for (const auto& [name, content] : files) {
      SCOPED_TRACE(name);
      Files remaining_files = files;
      remaining_files.erase(name);
      const bool is_optional =
          name == "IDENTITY" || name.starts_with("OPTIONS") || name == obsolete_name;
      EXPECT_EQ(open_files(remaining_files),
                is_optional ? std::optional(prefixes.back()) : std::nullopt);
      for (const auto& [description, damaged_content] :
           make_damaged_contents(content, name.starts_with("MANIFEST") ? 40 : 5)) {
        SCOPED_TRACE(description);
        check_damaged_file(files, name, damaged_content);
      }
      for (const auto& [old_name, old_content] : old_files) {
        if (old_name[0] == name[0] &&
            fs::path(old_name).extension() == fs::path(name).extension()) {
          SCOPED_TRACE("replaced by the older " + old_name);
          check_damaged_file(files, name, old_content);
        }
      }
    }
  }

  TemporaryDirectory directory;
  fs::path data_path = directory.get_path() / "data";
  fs::path store_path = data_path / "site-7";
  std::unique_ptr<Disk> disk = make_rocksdb_disk(data_path);
  std::vector<Table> prefixes = {Table{}};  // The content after each batch.
};

TEST_F(StoreFilesTest, DamageAfterARestartGivesAPrefixOrCorruption) {
  reopen_and_append(3);
  const Files old_files = reopen_and_append(3);
  check_every_damage(reopen_and_append(3), old_files);
}

TEST_F(StoreFilesTest, DamageBesideAnEmptyLogGivesAPrefixOrCorruption) {
  reopen_and_append(3);
  const Files old_files = reopen_and_append(3);
  check_every_damage(reopen_and_append(0), old_files);
}

TEST_F(StoreFilesTest, DamageAfterAFlushGivesAPrefixOrCorruption) {
  reopen_and_append(3);
  auto store = disk->open_store(kSiteId);
  append_batches(*store, 3);
  const Files old_files = read_files(store_path);
  write_and_flush(*store, {});
  store.reset();
  ASSERT_EQ(list_files(store_path, ".sst").size(), 2);
  check_every_damage(read_files(store_path), old_files);
}

TEST_F(StoreFilesTest, DamageBesideAnObsoleteLogGivesAPrefixOrCorruption) {
  const Files old_files = reopen_and_append(3);
  reopen_and_append(0);
  const std::string empty_log_name = list_files(store_path, ".log").back().filename();
  write_and_flush(*disk->open_store(kSiteId), {});
  write_files(store_path, {{empty_log_name, ""}});  // A killed process leaves it.
  check_every_damage(read_files(store_path), old_files, empty_log_name);
}

TEST_F(StoreFilesTest, OlderStoreCopiedOverANewerOneIsCorrupt) {
  Files files = reopen_and_append(3);
  reopen_and_append(3);
  files.merge(reopen_and_append(3));
  EXPECT_EQ(open_files(files), std::nullopt);
}

TEST_F(StoreFilesTest, AnyLastOperationOfATableFileIsContinuedByTheLog) {
  for (const std::string end_key : {"", "x", "y"}) {
    WriteBatch batch;
    end_key.empty() ? batch.erase_value("x") : batch.erase_range("x", end_key);
    write_and_flush(*disk->open_store(kSiteId), std::move(batch));
    EXPECT_EQ(read_table(*disk->open_store(kSiteId)), prefixes.back());
  }
}

TEST_F(StoreFilesTest, ReinstatementRefusesAStoreUntilItsCurrentFileIsBack) {
  reopen_and_append(3);
  Files files = reopen_and_append(3);
  const std::string current = files.extract("CURRENT").mapped();
  ASSERT_EQ(open_files(files), std::nullopt);
  disk->quarantine_store(kSiteId);
  const auto reinstate = [&] { return reinstate_store(data_path, kSiteId, 1, [](auto) {}); };
  const Result<> result = reinstate();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("CURRENT is missing"));
  EXPECT_TRUE(read_files(data_path / "site-7.quarantined-1") == files);
  write_files(data_path / "site-7.quarantined-1", {{"CURRENT", current}});
  ASSERT_TRUE(reinstate());
  EXPECT_EQ(read_table(*disk->open_store(kSiteId)), prefixes.back());
}

TEST_F(StoreFilesTest, OpenStoreLeavesAnotherDirectoryAtItsPathUnchanged) {
  reopen_and_append(3);
  for (const fs::path& path : {data_path, store_path}) {
    const Files files = reopen_and_append(3);
    const TemporaryDirectory other_directory;
    fs::rename(path, other_directory.get_path() / "volume");
    auto store = disk->open_store(kSiteId);
    fs::rename(path, other_directory.get_path() / "hidden");
    fs::rename(other_directory.get_path() / "volume", path);
    put_value(*store, "a", "1");
    EXPECT_THAT([&] { store->sync_now(); }, testing::ThrowsMessage<StorageFailure>(
                                                testing::HasSubstr("is no longer the directory")));
    store.reset();
    EXPECT_TRUE(read_files(store_path) == files);
    EXPECT_EQ(read_table(*disk->open_store(kSiteId)), prefixes.back());
  }
}

TEST_F(StoreFilesTest, FailedWriteOfANewManifestKeepsTheOldOne) {
  reopen_and_append(3);
  reopen_and_append(0);  // Later opens have no log to flush, so they reach the manifest.
  std::set<std::optional<StorageFailure::Kind>> failure_kinds;
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  ASSERT_NE(std::signal(SIGXFSZ, SIG_IGN), SIG_ERR);
  for (rlim_t max_file_bytes = 0; max_file_bytes < 400; max_file_bytes += 20) {
    SCOPED_TRACE(fmt::format("max_file_bytes={}", max_file_bytes));
    const rlimit limit{max_file_bytes, original_limit.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
    const auto failure_kind = catch_failure([&] { disk->open_store(kSiteId); });
    setrlimit(RLIMIT_FSIZE, &original_limit);
    failure_kinds.insert(failure_kind);
    EXPECT_EQ(read_table(*disk->open_store(kSiteId)), prefixes.back());
  }
  EXPECT_THAT(failure_kinds, testing::ElementsAre(std::nullopt, kInputOutput));
}

TEST_F(StoreFilesTest, OpenStoreKeepsFilesThatAreCopiedIntoItsDirectory) {
  reopen_and_append(3);
  const Files files = reopen_and_append(3);
  fs::remove_all(store_path);
  auto store = disk->open_store(kSiteId);
  write_files(store_path, files);
  store.reset();
  EXPECT_EQ(read_table(*disk->open_store(kSiteId)), prefixes.back());
}

TEST_F(StoreFilesTest, LostLogFailsTheSyncAndKeepsTheSyncedBatches) {
  const std::vector<std::function<void(const fs::path&)>> faults = {
      [](const fs::path& path) { fs::remove(path); },
      [](const fs::path& path) { fs::resize_file(path, 0); },
      [&](const fs::path& path) { fs::rename(path, data_path / "rotated"); }};
  for (const auto& inject_fault : faults) {
    for (const bool has_later_sync : {true, false}) {
      auto store = disk->open_store(kSiteId);
      append_batches(*store, 3);
      inject_fault(list_files(store_path, ".log").back());
      if (has_later_sync) {
        EXPECT_EQ(catch_failure([&] { store->sync_now(); }), kInputOutput);
      }
      store.reset();
      EXPECT_EQ(read_table(*disk->open_store(kSiteId)), prefixes.back());
    }
  }
}

TEST_F(StoreFilesTest, DiskReportsOnlyAnOpenStoreWhoseDirectoryIsReplaced) {
  const auto directory_disk = make_rocksdb_disk(data_path);
  auto store = directory_disk->open_store(kSiteId);
  EXPECT_TRUE(directory_disk->check_store_directories());
  fs::rename(store_path, data_path / "hidden");
  fs::create_directory(store_path);
  EXPECT_FALSE(directory_disk->check_store_directories());
  store.reset();
  EXPECT_TRUE(directory_disk->check_store_directories());
}

TEST_F(StoreFilesTest, SyncCompletionReportsTheCorruptionThatACompactionFinds) {
  for (int count = 0; count < 4; ++count) {
    reopen_and_append(3);
  }
  std::fstream(list_files(store_path, ".sst").front()) << "garbage";
  std::promise<SyncCompletion> promise;
  disk = make_rocksdb_disk(data_path, [&](SyncCompletion result) {
    std::exchange(promise, {}).set_value(std::move(result));
  });
  const auto store = disk->open_store(kSiteId);  // Its fourth table file starts a compaction.
  SyncCompletion completion;
  for (const BrainTime deadline = read_brain_clock() + 120s; completion.error_message.empty();) {
    ASSERT_LT(read_brain_clock(), deadline);
    std::future<SyncCompletion> future = promise.get_future();
    put_value(*store, "a", "1");
    store->start_sync(SyncId{1});
    completion = future.get();
  }
  EXPECT_EQ(completion.error_kind, kCorruption) << completion.error_message;
}

TEST_F(StoreFilesTest, PartialTableFileIsDeletedBeforeTheReplayNeedsItsSpace) {
  reopen_and_append(3);
  write_files(store_path, {{"000099.sst", "partial"}});
  const SyncRecorder recorder(data_path, [&](SyncRecorder&) {
    EXPECT_LE(list_files(store_path, ".sst").size(), 1);
    return true;
  });
  EXPECT_EQ(read_table(*disk->open_store(kSiteId)), prefixes.back());
}

// A symbolic link to itself makes each system call on that name fail with ELOOP.
TEST_F(StoreFilesTest, FailedSystemCallIsNotCorruption) {
  reopen_and_append(3);
  const Files files = reopen_and_append(3);
  for (const auto& [name, content] : files) {
    if (!name.starts_with("OPTIONS")) {
      fs::remove(store_path / name);
      fs::create_symlink(name, store_path / name);
      EXPECT_EQ(catch_failure([&] { disk->open_store(kSiteId); }), kInputOutput) << name;
      fs::remove(store_path / name);
      write_files(store_path, {{name, content}});
    }
  }
  EXPECT_EQ(read_table(*disk->open_store(kSiteId)), prefixes.back());
}

}  // namespace
}  // namespace fleetbrain

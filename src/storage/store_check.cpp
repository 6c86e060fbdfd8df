#include "storage/store_check.h"

#include <fmt/format.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <array>
#include <map>

#include "storage/log_gap_filter.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kRecordHeaderBytes = 7;
// The little-endian sequence number of the first operation, and the number of operations.
constexpr std::size_t kBatchHeaderBytes = 12;
constexpr std::size_t kEmptyRecordBytes = kRecordHeaderBytes + kBatchHeaderBytes;

// Records where a replay would start, and replays nothing.
struct ReplayProbe : rocksdb::WalFilter {
  [[nodiscard]] const char* Name() const override { return "ReplayProbe"; }

  void ColumnFamilyLogNumberMap(const std::map<std::uint32_t, std::uint64_t>& min_log_numbers,
                                const std::map<std::string, std::uint32_t>& family_ids) override {
    min_log_number = min_log_numbers.at(family_ids.at(rocksdb::kDefaultColumnFamilyName));
  }

  WalProcessingOption LogRecordFound(unsigned long long /*number*/,  // NOLINT(google-runtime-int)
                                     const std::string& /*log_path*/,
                                     const rocksdb::WriteBatch& batch,
                                     rocksdb::WriteBatch* /*new_batch*/,
                                     bool* /*batch_changed*/) override {
    if (batch.Count() == 0) {
      return WalProcessingOption::kIgnoreCurrentRecord;
    }
    first_batch_header = batch.Data().substr(0, kBatchHeaderBytes);
    first_sequence = get_first_sequence(batch);
    return WalProcessingOption::kStopReplay;
  }

  std::uint64_t min_log_number = 0;  // The batches of a log with a lower number are in table files.
  std::string first_batch_header;    // Empty if the logs hold no batch.
  std::uint64_t first_sequence = 0;
};

// Hides the writes after `sequence` from an SstFileReader.
class SequenceSnapshot : public rocksdb::Snapshot {
 public:
  explicit SequenceSnapshot(std::uint64_t sequence) : sequence_(sequence) {}

  [[nodiscard]] rocksdb::SequenceNumber GetSequenceNumber() const override { return sequence_; }
  [[nodiscard]] std::int64_t GetUnixTime() const override { return 0; }
  [[nodiscard]] std::uint64_t GetTimestamp() const override { return 0; }

 private:
  std::uint64_t sequence_;
};

class StoreChecker {
 public:
  StoreChecker(const StoreFileSystem& file_system, rocksdb::Options options)
      : file_system_(file_system), options_(std::move(options)) {}

  StoreSummary check_files() {
    if (std::ranges::count(file_system_.get_initial_names(), "CURRENT") == 0) {
      // A creation writes MANIFEST-000001, then CURRENT, and then the other files.
      if (!tables_.empty() || !logs_.empty() || !options_files_.empty() ||
          manifests_.upper_bound(1) != manifests_.end()) {
        report_damage("CURRENT is missing");
      }
      return {.is_new = true};
    }
    read_manifest();
    check_last_open();
    check_oldest_log();
    StoreSummary summary{.last_sequence = last_sequence_};
    for (const auto& [number, path] : tables_) {
      // The source of an interrupted flush is a log with a lower number.
      if (number < logs_.begin()->first && has_only_later_writes(path)) {
        report_damage(fmt::format("the manifest ends at write {}, and lacks the later file {}",
                                  last_sequence_, path.filename().string()));
      }
      summary.obsolete_table_paths.push_back(path);
    }
    for (const auto& [number, path] : logs_) {
      summary.log_paths.push_back(path);
    }
    return summary;
  }

 private:
  using PathsByNumber = std::map<std::uint64_t, std::filesystem::path>;

  [[nodiscard]] PathsByNumber find_files(std::string_view prefix, std::string_view suffix) const {
    PathsByNumber paths;
    for (const std::string& name : file_system_.get_initial_names()) {
      if (name.starts_with(prefix) && name.ends_with(suffix)) {
        if (const auto number = parse_integer<std::uint64_t>(
                name.substr(prefix.size(), name.size() - prefix.size() - suffix.size()))) {
          paths.emplace(*number, directory_ / name);
        }
      }
    }
    return paths;
  }

  [[noreturn]] void report_damage(std::string_view description) const {
    throw_storage_failure(StorageFailure::Kind::kCorruption,
                          fmt::format("{} is corrupt: {}", directory_.string(), description));
  }

  void check_status(const rocksdb::Status& status) const {
    file_system_.check_status(status, "opening " + directory_.string());
  }

  // Leaves in `tables_` the files that the manifest does not name, and in `logs_` those to replay.
  void read_manifest() {
    rocksdb::DBOptions options = options_;
    options.wal_filter = &probe_;
    rocksdb::DB* database = nullptr;
    std::vector<rocksdb::ColumnFamilyHandle*> families;
    check_status(rocksdb::DB::OpenForReadOnly(options, directory_,
                                              {{rocksdb::kDefaultColumnFamilyName, options_}},
                                              &families, &database));
    const std::unique_ptr<rocksdb::DB> owner(database);
    check_status(database->DestroyColumnFamilyHandle(families.front()));
    last_sequence_ = database->GetLatestSequenceNumber();
    std::vector<rocksdb::LiveFileMetaData> live_tables;
    database->GetLiveFilesMetaData(&live_tables);
    for (const rocksdb::LiveFileMetaData& table : live_tables) {
      tables_.erase(table.file_number);
    }
    logs_.erase(logs_.begin(), logs_.lower_bound(probe_.min_log_number));
  }

  // An open creates log N and manifest N + 1, which makes all earlier logs obsolete, points CURRENT
  // to that manifest, and then writes an OPTIONS file. It can leave an obsolete log that is empty.
  void check_last_open() const {
    std::string content;
    check_status(rocksdb::ReadFileToString(options_.env, directory_ / "CURRENT", &content));
    bool is_later = false;
    for (const auto& [number, path] : manifests_) {
      const bool is_open_complete = options_files_.upper_bound(number) != options_files_.end();
      const bool is_current = path.filename() == trim_text(content);
      if (is_open_complete && is_current && !logs_.empty() && logs_.begin()->first + 1 < number) {
        report_damage(fmt::format("the end of {} is missing", trim_text(content)));
      }
      if (is_open_complete && is_later) {
        report_damage(fmt::format("CURRENT names {}, which {} has replaced", trim_text(content),
                                  path.filename().string()));
      }
      is_later |= is_current;
    }
  }

  // A log's directory entry is durable before the manifest needs it, and before the next log is
  // created. A power loss can leave a gap inside a log or at its end, but not before its start.
  void check_oldest_log() const {
    const bool has_been_opened = last_sequence_ > 0 || !tables_.empty() || !options_files_.empty();
    if (logs_.empty() && has_been_opened) {
      report_damage("the write-ahead log (the newest *.log file) is missing");
    }
    if (!probe_.first_batch_header.empty() && probe_.first_sequence != last_sequence_ + 1 &&
        !logs_.empty() && starts_with_first_batch(logs_.begin()->second)) {
      report_damage(fmt::format(
          "the manifest ends at write {}, but {} starts at write {}: the end of the manifest or a "
          "write-ahead log is missing",
          last_sequence_, logs_.begin()->second.filename().string(), probe_.first_sequence));
    }
  }

  // After a torn log, DB::Open starts the new file with an empty batch.
  [[nodiscard]] bool starts_with_first_batch(const std::filesystem::path& log_path) const {
    std::unique_ptr<rocksdb::SequentialFile> file;
    check_status(options_.env->NewSequentialFile(log_path, &file, {}));
    std::array<char, 2 * kEmptyRecordBytes> buffer{};
    rocksdb::Slice bytes;
    check_status(file->Read(buffer.size(), &bytes, buffer.data()));
    const std::string_view prefix(buffer.data(), buffer.size());
    return prefix.substr(kRecordHeaderBytes).starts_with(probe_.first_batch_header) ||
           prefix.ends_with(probe_.first_batch_header);
  }

  // Returns false for an incomplete file.
  [[nodiscard]] bool has_only_later_writes(const std::filesystem::path& table_path) const {
    rocksdb::SstFileReader reader(options_);
    rocksdb::Status status = reader.Open(table_path);
    const auto has_key = [&](const rocksdb::Snapshot* snapshot) {
      rocksdb::ReadOptions options;
      options.snapshot = snapshot;
      const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator(options));
      iterator->SeekToFirst();
      status = iterator->status();
      return iterator->Valid();
    };
    const SequenceSnapshot snapshot(last_sequence_);
    const bool is_later = status.ok() && has_key(nullptr) && !has_key(&snapshot) && status.ok();
    if (status.IsIOError()) {
      check_status(status);
    }
    return is_later;
  }

  const StoreFileSystem& file_system_;
  rocksdb::Options options_;
  std::filesystem::path directory_ = file_system_.get_path();
  PathsByNumber tables_ = find_files("", ".sst");
  PathsByNumber logs_ = find_files("", ".log");
  PathsByNumber manifests_ = find_files("MANIFEST-", "");
  PathsByNumber options_files_ = find_files("OPTIONS-", "");
  ReplayProbe probe_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace

StoreSummary check_store(const StoreFileSystem& file_system, rocksdb::Options options) {
  return StoreChecker(file_system, std::move(options)).check_files();
}

}  // namespace fleetbrain

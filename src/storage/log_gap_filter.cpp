#include "storage/log_gap_filter.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <rocksdb/db.h>
#include <rocksdb/write_batch.h>

#include "storage/key_value_store.h"
#include "support/common/bytes.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kRecordHeaderBytes = 7;
// The little-endian sequence number of the first operation, and the number of operations.
constexpr std::size_t kBatchHeaderBytes = 12;
constexpr std::size_t kEmptyRecordBytes = kRecordHeaderBytes + kBatchHeaderBytes;

// Returns the first 2 * kEmptyRecordBytes bytes of the file, padded with zeros.
std::string read_log_prefix(const std::filesystem::path& path) {
  std::string prefix(2 * kEmptyRecordBytes, '\0');
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || read(file.get(), prefix.data(), prefix.size()) < 0) {
    throw StorageFailure(StorageFailure::Kind::kInputOutput,
                         make_system_error("cannot read " + path.string()).message);
  }
  return prefix;
}

}  // namespace

LogGapFilter::LogGapFilter(const std::filesystem::path& directory) {
  try {
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
      const auto number = parse_integer<std::uint64_t>(path.stem().string());
      if (number && path.extension() == ".log") {
        log_prefixes_.emplace(*number, read_log_prefix(path));
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    throw StorageFailure(
        StorageFailure::Kind::kInputOutput,
        fmt::format("cannot list {}: {}", directory.string(), error.code().message()));
  }
}

// The batches of a file with a lower number are in table files.
void LogGapFilter::ColumnFamilyLogNumberMap(
    const std::map<std::uint32_t, std::uint64_t>& min_log_numbers,
    const std::map<std::string, std::uint32_t>& family_ids) {
  const std::uint64_t min_number =
      min_log_numbers.at(family_ids.at(rocksdb::kDefaultColumnFamilyName));
  log_prefixes_.erase(log_prefixes_.begin(), log_prefixes_.lower_bound(min_number));
}

LogGapFilter::WalProcessingOption LogGapFilter::LogRecordFound(
    unsigned long long /*number*/,  // NOLINT(google-runtime-int)
    const std::string& /*log_path*/, const rocksdb::WriteBatch& batch,
    rocksdb::WriteBatch* /*new_batch*/, bool* /*batch_changed*/) {
  if (batch.Count() == 0) {
    return WalProcessingOption::kContinueProcessing;
  }
  std::string_view bytes = batch.Data();
  std::uint64_t sequence = 0;
  CHECK(consume_fields(bytes, sequence));
  if (next_sequence_ == 0 ? !starts_oldest_log(batch) : sequence > next_sequence_) {
    return WalProcessingOption::kStopReplay;
  }
  next_sequence_ = sequence + batch.Count();
  return WalProcessingOption::kContinueProcessing;
}

// After a torn log, DB::Open starts the new file with an empty batch. Its sequence number can be
// below that of the next batch, so it is no use for a comparison.
bool LogGapFilter::starts_oldest_log(const rocksdb::WriteBatch& batch) const {
  CHECK(!log_prefixes_.empty());
  const std::string_view prefix = log_prefixes_.begin()->second;
  const std::string_view header = std::string_view(batch.Data()).substr(0, kBatchHeaderBytes);
  return prefix.substr(kRecordHeaderBytes).starts_with(header) || prefix.ends_with(header);
}

}  // namespace fleetbrain

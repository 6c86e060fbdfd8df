#pragma once

#include <rocksdb/wal_filter.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace fleetbrain {

// A power loss can drop unsynced batches and keep later ones, and kPointInTimeRecovery replays
// across two such gaps: the missing end of a log file, because RocksDB starts the next file without
// a sync, and a block of zeros, which its reader skips as preallocated space. This filter stops the
// replay there. No batch after a gap has been reported as synced, because a sync covers all earlier
// ones.
//
// The first batch must start the oldest live log file, and each later one must continue the
// sequence numbers, so no write may bypass the log.
class LogGapFilter : public rocksdb::WalFilter {
 public:
  // Reads the start of each log file in `directory`, because the callbacks cannot report an I/O
  // error. Throws StorageFailure.
  explicit LogGapFilter(const std::filesystem::path& directory);

  [[nodiscard]] const char* Name() const override { return "LogGapFilter"; }
  void ColumnFamilyLogNumberMap(const std::map<std::uint32_t, std::uint64_t>& min_log_numbers,
                                const std::map<std::string, std::uint32_t>& family_ids) override;
  WalProcessingOption LogRecordFound(unsigned long long number,  // NOLINT(google-runtime-int)
                                     const std::string& log_path, const rocksdb::WriteBatch& batch,
                                     rocksdb::WriteBatch* new_batch, bool* batch_changed) override;

 private:
  [[nodiscard]] bool starts_oldest_log(const rocksdb::WriteBatch& batch) const;

  std::map<std::uint64_t, std::string> log_prefixes_;  // The first bytes, by file number.
  std::uint64_t next_sequence_ = 0;                    // 0 before the first batch.
};

}  // namespace fleetbrain

#pragma once

#include <rocksdb/wal_filter.h>

#include <cstdint>
#include <string>

namespace fleetbrain {

// Returns the sequence number of the first operation of a batch from a log.
std::uint64_t get_first_sequence(const rocksdb::WriteBatch& batch);

// A power loss can drop unsynced batches and keep later ones, and kPointInTimeRecovery replays
// across two such gaps: the missing end of a log file, because RocksDB starts the next file without
// a sync, and a block of zeros, which its reader skips as preallocated space. This filter stops the
// replay there. No batch after a gap has been reported as synced, because a sync covers all earlier
// ones.
//
// Each batch must continue the sequence numbers, so no write may bypass the log.
class LogGapFilter : public rocksdb::WalFilter {
 public:
  // `last_sequence` is that of the last write in the table files.
  explicit LogGapFilter(std::uint64_t last_sequence) : next_sequence_(last_sequence + 1) {}

  [[nodiscard]] const char* Name() const override { return "LogGapFilter"; }
  WalProcessingOption LogRecordFound(unsigned long long number,  // NOLINT(google-runtime-int)
                                     const std::string& log_path, const rocksdb::WriteBatch& batch,
                                     rocksdb::WriteBatch* new_batch, bool* batch_changed) override;

 private:
  std::uint64_t next_sequence_;
};

}  // namespace fleetbrain

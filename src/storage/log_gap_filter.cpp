#include "storage/log_gap_filter.h"

#include <rocksdb/write_batch.h>

#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {

std::uint64_t get_first_sequence(const rocksdb::WriteBatch& batch) {
  std::string_view bytes = batch.Data();
  std::uint64_t sequence = 0;
  CHECK(consume_fields(bytes, sequence));
  return sequence;
}

LogGapFilter::WalProcessingOption LogGapFilter::LogRecordFound(
    unsigned long long /*number*/,  // NOLINT(google-runtime-int)
    const std::string& /*log_path*/, const rocksdb::WriteBatch& batch,
    rocksdb::WriteBatch* /*new_batch*/, bool* /*batch_changed*/) {
  // After a torn log, DB::Open starts the new file with an empty batch. Replaying it could advance
  // the sequence number past the last write.
  if (batch.Count() == 0) {
    return WalProcessingOption::kIgnoreCurrentRecord;
  }
  if (get_first_sequence(batch) != next_sequence_) {
    return WalProcessingOption::kStopReplay;
  }
  next_sequence_ += batch.Count();
  return WalProcessingOption::kContinueProcessing;
}

}  // namespace fleetbrain

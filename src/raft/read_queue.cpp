#include "raft/read_queue.h"

#include <utility>

namespace fleetbrain::raft {

bool ReadQueue::is_round_due() const {
  constexpr std::size_t kMaxOutstandingRoundCount = 4;
  return last_read_id_ > batched_read_id_ && batches_.size() < kMaxOutstandingRoundCount;
}

void ReadQueue::start_round(std::uint64_t sequence, LogIndex read_index) {
  if (last_read_id_ > batched_read_id_) {
    batched_read_id_ = last_read_id_;
    batches_.push_back({last_read_id_, sequence, read_index});
  }
}

std::optional<ReadResult> ReadQueue::take_confirmed_reads(std::uint64_t confirmed_sequence,
                                                          LogIndex applied_index) {
  std::optional<ReadResult> result;
  while (!batches_.empty() && batches_.front().sequence <= confirmed_sequence &&
         batches_.front().read_index <= applied_index) {
    finished_read_id_ = batches_.front().last_read_id;
    result = ReadResult{finished_read_id_, true};
    batches_.pop_front();
  }
  return result;
}

void ReadQueue::fail_pending_reads() {
  if (get_pending_count() > 0) {
    batches_.clear();
    finished_read_id_ = batched_read_id_ = last_read_id_;
    failed_reads_ = ReadResult{last_read_id_, false};
  }
}

std::optional<ReadResult> ReadQueue::take_failed_reads() {
  return std::exchange(failed_reads_, std::nullopt);
}

}  // namespace fleetbrain::raft

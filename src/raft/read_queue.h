#pragma once

#include <deque>
#include <optional>

#include "raft/types.h"

namespace fleetbrain::raft {

// Linearizable reads by Raft's read index. The reads requested between two heartbeat rounds form
// one batch, which is confirmed once a majority has answered the second round and the commit index
// of that time has been applied. It outlives leaderships, so that ids keep increasing.
class ReadQueue {
 public:
  ReadId add_read() { return ++last_read_id_; }
  [[nodiscard]] std::size_t get_pending_count() const { return last_read_id_ - finished_read_id_; }

  // True if reads wait for a heartbeat round and few enough rounds are outstanding to send one.
  [[nodiscard]] bool is_round_due() const;
  // Assigns the waiting reads to the round with that sequence.
  void start_round(std::uint64_t sequence, LogIndex read_index);
  // `confirmed_sequence` is the last round that a majority has answered.
  std::optional<ReadResult> take_confirmed_reads(std::uint64_t confirmed_sequence,
                                                 LogIndex applied_index);
  [[nodiscard]] bool has_batches() const { return !batches_.empty(); }

  void fail_pending_reads();
  std::optional<ReadResult> take_failed_reads();

 private:
  struct Batch {
    ReadId last_read_id;
    std::uint64_t sequence;
    LogIndex read_index;
  };

  ReadId last_read_id_ = 0;
  ReadId batched_read_id_ = 0;
  ReadId finished_read_id_ = 0;
  std::deque<Batch> batches_;
  std::optional<ReadResult> failed_reads_;
};

}  // namespace fleetbrain::raft

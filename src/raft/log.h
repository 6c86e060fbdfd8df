#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "raft/types.h"

namespace fleetbrain::raft {

using LogSegment = proto::RaftLogSegment;

// The memory that an entry occupies, approximately. All byte limits use this measure.
std::size_t get_entry_size(const Entry& entry);

// A member's log: the entries on disk, a cached suffix that includes every unsynced entry, and the
// configurations in it. Invariant: compacted <= applied <= commit <= last index.
class Log {
 public:
  Log(const Options& options, const StoredState& stored_state, LogReader& reader);

  [[nodiscard]] LogPosition get_last_position() const { return last_; }
  [[nodiscard]] LogIndex get_last_index() const { return last_.index; }
  [[nodiscard]] LogIndex get_compacted_index() const { return compacted_.index; }
  [[nodiscard]] LogIndex get_synced_index() const { return synced_index_; }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }
  [[nodiscard]] bool is_backlog_full() const {
    return backlog_bytes_ >= options_.max_backlog_bytes;
  }
  // True if the entries on disk could not be read at start.
  [[nodiscard]] bool is_unreadable() const { return is_unreadable_; }

  // A configuration takes effect when it is appended.
  [[nodiscard]] const Configuration& get_configuration() const;
  [[nodiscard]] const Configuration& get_committed_configuration() const;
  [[nodiscard]] bool is_configuration_committed() const;
  // A log that equals this one through the returned index has get_configuration().
  [[nodiscard]] LogIndex get_configuration_index() const { return configurations_.back().index; }

  // Returns std::nullopt outside [compacted index, last index], or if storage failed.
  [[nodiscard]] std::optional<Term> find_term(LogIndex index) const;
  // Returns the last position at which this log can equal a log that contains `position`, or
  // std::nullopt if that lies before the compacted index.
  [[nodiscard]] std::optional<LogPosition> find_possible_match(LogPosition position) const;
  // Returns the position from which the sender of a rejected segment should retry.
  [[nodiscard]] LogPosition get_rejection_hint(const LogSegment& segment) const;

  // Fills `segment` with up to `max_bytes` of entries from `next_index`; none if `max_bytes` is 0.
  // Returns false if storage failed.
  bool read_segment(LogIndex next_index, std::size_t max_bytes, LogSegment& segment) const;
  // Stores the segment's entries, replacing a conflicting suffix, and returns the index through
  // which this log is then known to equal the sender's. Returns std::nullopt if they do not join.
  std::optional<LogIndex> merge_segment(LogSegment& segment);

  // Assigns the entry's index.
  LogPosition append_entry(Entry entry);
  void advance_commit_index(LogIndex index);
  void compact_entries(LogIndex index);
  void reset_to_snapshot(const SnapshotMetadata& metadata);

  [[nodiscard]] bool has_unwritten_changes() const;
  // Moves the unwritten changes into `write`, whose id must be set.
  void fill_write(Write& write);
  void complete_writes(WriteId write_id);

  [[nodiscard]] bool has_deliverable_entries() const;
  // Returns the next entries that are committed and synced, and counts them as applied.
  std::vector<Entry> take_committed_entries();

 private:
  struct IndexedConfiguration {
    LogIndex index;
    Configuration configuration;
  };
  struct PendingWrite {
    WriteId id;
    LogIndex last_index;
  };

  void load_unapplied_entries(LogIndex last_index);
  [[nodiscard]] LogIndex get_first_cached_index() const { return last_.index + 1 - cache_.size(); }
  [[nodiscard]] std::vector<Entry> read_entries(LogIndex first_index, LogIndex last_index,
                                                std::size_t max_bytes) const;
  void truncate_entries(LogIndex first_index);
  void limit_synced_index(LogIndex index);
  void evict_applied_entries();

  const Options& options_;
  LogReader& reader_;
  LogPosition compacted_;
  LogPosition last_;
  LogIndex commit_index_;
  LogIndex applied_index_;
  LogIndex synced_index_;
  LogIndex written_index_;  // Entries through it are in a Write that has been issued.
  bool is_unreadable_ = false;

  std::deque<Entry> cache_;
  std::size_t cache_bytes_ = 0;
  std::size_t backlog_bytes_ = 0;  // Cached entries after applied_index_.
  // The last committed configuration, then the uncommitted ones.
  std::deque<IndexedConfiguration> configurations_;

  std::optional<SnapshotMetadata> unwritten_snapshot_;
  std::optional<LogIndex> unwritten_truncation_index_;
  bool has_unwritten_compaction_ = false;
  std::deque<PendingWrite> pending_writes_;
};

}  // namespace fleetbrain::raft

#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/time.h"
#include "proto/raft.pb.h"
#include "raft/generation.h"

namespace fleetbrain::raft {

using MemberId = BrainId;
using LogIndex = std::uint64_t;
using Term = std::uint64_t;
using WriteId = std::uint64_t;
using ReadId = std::uint64_t;

using Entry = proto::RaftEntry;
using Message = proto::RaftMessage;
using HardState = proto::RaftHardState;
using Configuration = proto::RaftConfiguration;
using SnapshotMetadata = proto::RaftSnapshotMetadata;

constexpr std::uint32_t get_generation(Term term) { return kTermSeries.get_generation(term); }
// No leader has this term.
constexpr Term get_first_term(std::uint32_t generation) {
  return kTermSeries.get_next_number(0, generation);
}

// Orders histories by the last generation that each has started.
struct HistoryRank {
  std::uint32_t generation = 0;
  std::uint32_t term_generation = 0;
  friend constexpr auto operator<=>(HistoryRank, HistoryRank) = default;
};

constexpr HistoryRank make_history_rank(Term term, std::uint32_t state_generation) {
  return {std::max(get_generation(term), state_generation), get_generation(term)};
}
inline HistoryRank get_history_rank(const Message& message) {
  return make_history_rank(message.term(), message.state_generation());
}

inline constexpr std::size_t kMaxVoterCount = 9;

// Identifies an entry. Of two logs, the one with the greater last position is more advanced.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;
  friend constexpr auto operator<=>(LogPosition, LogPosition) = default;
};

inline LogPosition decode_position(const proto::RaftPosition& position) {
  return {position.term(), position.index()};
}
inline void encode_position(LogPosition position, proto::RaftPosition& output) {
  output.set_term(position.term);
  output.set_index(position.index);
}

struct Options {
  std::uint64_t group_id = 0;
  MemberId member_id;
  // Asked for the current configuration during recovery, besides the members in the log.
  std::vector<MemberId> seed_members;

  Duration heartbeat_interval = 30ms;
  // The election timeout adapts between these to measured round trips and scheduling stalls.
  Duration min_election_timeout = 150ms;
  Duration max_election_timeout = 1s;
  // A leader hands over if its own disk lags the commit index this long without progress.
  Duration max_sync_delay = 400ms;

  std::size_t max_append_bytes = 256 << 10;  // Per message; a larger entry is sent alone.
  std::size_t max_inflight_bytes = 4 << 20;  // Per follower.
  // More unacknowledged data than this is repeated only after a rejection.
  std::size_t max_repeated_bytes = 4 << 10;
  // One drain_output call delivers a quarter of the unapplied entries, within these limits. So the
  // caller answers and reads input in between, and a backlog still shrinks under any load.
  std::size_t min_apply_bytes = 4 << 10;
  std::size_t max_apply_bytes = 1 << 20;
  std::size_t max_cache_bytes = 4 << 20;     // Of applied entries.
  std::size_t max_backlog_bytes = 64 << 20;  // Of entries not yet applied.
  std::size_t max_pending_read_count = 1 << 20;
  // The most entries that a leader keeps from compaction for a follower that is catching up.
  std::uint64_t max_retained_entry_count = 20'000'000;
};

// What the caller keeps apart from the disk, so that it can show that the disk is old. It can stop
// a group that has lost its quorum from starting again, but never stops a running one.
struct ExternalRecords {
  std::string read_error;  // If not empty, the records are unknown.
  std::vector<MembershipRecord> memberships;
  std::uint32_t newest_generation = 0;  // Of any history.
  // The generations up to this one are in this member's history, or do not replace it.
  std::uint32_t covered_generation = 0;
  bool has_committed_work = false;  // A group with this identity has served before.

  // Returns 0 if no other history has replaced this member's.
  [[nodiscard]] std::uint32_t get_replacing_generation() const {
    return newest_generation > covered_generation ? newest_generation : 0;
  }
};

// What a member's disk holds at start. The default value is an empty disk; pass it for a corrupt
// one too. The log holds the entries in (compacted.index, last_index], and
// compacted.index <= applied.position.index <= last_index.
struct StoredState {
  HardState hard_state;
  LogPosition compacted;
  LogIndex last_index = 0;
  SnapshotMetadata applied;
};

// Read access to the entries of completed writes.
class LogReader {
 public:
  virtual ~LogReader() = default;
  // Returns consecutive entries from `first_index` through at most `last_index`, and stops after
  // the entry that reaches `max_bytes`. Returns none if storage failed, in which case the caller
  // must stop the Node.
  virtual std::vector<Entry> read_entries(LogIndex first_index, LogIndex last_index,
                                          std::size_t max_bytes) = 0;
};

// One atomic change to the disk. Writes must reach the disk in the order of their ids, and the
// fields of one write apply in the order of their declaration.
struct Write {
  WriteId id = 0;
  // Replace the state machine with the snapshot given to install_snapshot, and erase the whole log:
  // `compacted` and `applied` become the snapshot's. `hard_state` is always set with it.
  std::optional<SnapshotMetadata> snapshot;
  std::optional<HardState> hard_state;
  // Erase the entries at this index and after it.
  std::optional<LogIndex> truncation_index;
  std::vector<Entry> entries;
  // Erase the entries through this position, and store it as StoredState::compacted.
  std::optional<LogPosition> compacted;
};

// The outcome of the reads with ids up to `last_read_id` that have no outcome yet.
struct ReadResult {
  ReadId last_read_id = 0;
  // If true, the state machine is current for those reads once the committed entries of the same
  // Output are applied. If false, this member lost leadership.
  bool is_confirmed = false;
};

// A transfer of the leadership that a leader has started because of its own syncs and stalls.
struct SlowLeaderTransfer {
  MemberId successor_id;
  Duration own_delay{};
  Duration successor_delay{};
};

struct Output {
  // Send at once, before or while `write` is synced. Loss, duplication and reordering are safe.
  std::vector<Message> messages;
  std::optional<Write> write;
  // Apply in order. They are synced on this member. Store the position of the last one, and the
  // configuration of the last one that has any, atomically with the state machine, as
  // StoredState::applied. That needs no sync of its own.
  std::vector<Entry> committed_entries;
  std::vector<ReadResult> read_results;
  // This member needs entries that the named member has compacted. Copy a snapshot from it (or
  // from any member that is as advanced) and call install_snapshot. Repeated while the need lasts:
  // ignore it during a transfer that makes progress.
  std::optional<MemberId> snapshot_source;
  // The newest generation that another history has started beside this member's quorum, or 0.
  std::uint32_t outlasted_generation = 0;
  std::optional<SlowLeaderTransfer> slow_leader_transfer;  // For the log.
};

enum class Role { kRecovering, kFollower, kPreCandidate, kCandidate, kLeader };

struct ReplicationProgress {
  LogIndex commit_index = 0;
  // What commit_index is due to reach: a leader's last index, or the leader's commit index.
  LogIndex target_index = 0;
  Duration reply_silence{};    // See RaftAppendRequest.reply_silence_ns.
  Duration long_round_trip{};  // See RaftAppendRequest.long_round_trip_ns.
};

struct MemberStatus {
  MemberId id;
  bool is_voter = false;
  // Only the leader knows the following.
  LogIndex match_index = 0;
  bool is_recovering = false;
};

struct Status {
  Role role = Role::kRecovering;
  Term term = 0;
  std::optional<MemberId> leader_id;
  LogPosition last_position;
  LogIndex compacted_index = 0;
  LogIndex commit_index = 0;
  LogIndex applied_index = 0;
  Configuration configuration;  // The newest in the log.
  std::vector<MemberStatus> members;
  bool is_changing_membership = false;
  Duration election_timeout{};
  bool is_replaced = false;          // By a rival, or according to this member's records.
  std::optional<MemberId> rival_id;  // Holds the history that has suspended this member.
  std::string waiting_reason;        // What a recovery, or a leader's member change, waits for.
};

}  // namespace fleetbrain::raft

#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "fleetbrain/result.h"
#include "raft/member_state.h"
#include "raft/read_queue.h"
#include "raft/replication_stream.h"

namespace fleetbrain::raft {

// The leadership of one term. leader.cpp replicates and commits; leader_membership.cpp changes the
// voters and transfers leadership.
class Leader {
 public:
  // Appends the term's no-op.
  Leader(BrainTime now, MemberState& state, ReadQueue& reads);

  void handle_append_reply(BrainTime now, const Message& message);
  // Forgets what the member's earlier incarnation acknowledged.
  void handle_restart(MemberId member_id);
  // Suspends commits until a majority has answered again. The members whose acknowledgements waited
  // during the pause can have failed since, and a forced recovery can have replaced them.
  void handle_pause();
  // True if a majority has answered since the first call with `other_generation`, which proves that
  // this quorum ran after that generation had begun.
  bool confirm_quorum(std::uint32_t other_generation);
  void suspend_timeout(MemberId member_id, BrainTime end_time);
  // Tells the sender of a message if it is no longer a member.
  void notify_if_removed(MemberId member_id);
  // Returns false if no majority answers, in which case the leadership must end.
  bool handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;

  // Advances the commit index and sends what is due.
  void flush_messages(BrainTime now);
  std::optional<ReadResult> take_confirmed_reads();

  Result<LogPosition> propose_command(std::string command);
  Result<> transfer_leadership(BrainTime now, std::optional<MemberId> successor_id);
  Result<> change_membership(const std::vector<MemberId>& target_voters);

  // Lowers `index` so that compaction keeps what responsive followers need.
  [[nodiscard]] LogIndex limit_compaction_index(BrainTime now, LogIndex index) const;
  [[nodiscard]] bool is_ready() const { return state_.log.get_applied_index() >= no_op_index_; }
  void fill_member_status(MemberStatus& status) const;
  // The target voters that are not known to have recovered and synced the newest configuration.
  [[nodiscard]] std::vector<std::uint32_t> list_lagging_targets() const;

 private:
  struct Transfer {
    MemberId successor_id;
    BrainTime deadline;
    bool is_order_due = true;
  };

  LogPosition append_entry(Entry entry);
  [[nodiscard]] LogIndex get_counted_index(MemberId member_id) const;
  // Makes a heartbeat round due, and returns its sequence.
  std::uint64_t request_round();
  // The last round that a majority has answered.
  [[nodiscard]] std::uint64_t get_confirmed_sequence() const;
  void update_commit_index();
  [[nodiscard]] bool is_active(BrainTime now, MemberId member_id) const;
  [[nodiscard]] bool has_quorum(BrainTime now) const;

  void update_streams(LogIndex next_index);
  void append_configuration(Configuration configuration);
  void advance_membership(BrainTime now);
  void update_catch_up_round(BrainTime now);
  bool promote_member(BrainTime now);
  void remove_voter(BrainTime now);
  [[nodiscard]] std::optional<MemberId> choose_successor(BrainTime now) const;
  void start_automatic_transfer(BrainTime now);
  void check_own_disk(BrainTime now);
  void check_own_delay(BrainTime now);
  void advance_transfer(BrainTime now);

  MemberState& state_;
  ReadQueue& reads_;
  std::map<MemberId, ReplicationStream> streams_;
  LogIndex no_op_index_;
  std::uint64_t sequence_ = 0;
  std::uint64_t sequence_after_pause_ = 0;
  std::map<std::uint32_t, std::uint64_t> sequences_by_generation_;
  BrainTime heartbeat_deadline_;
  bool is_heartbeat_due_ = false;

  // A new member has caught up once it holds this index, the commit index at the start of a round.
  LogIndex catch_up_index_;
  BrainTime catch_up_deadline_;  // Ends the round.
  std::optional<Transfer> transfer_;
  BrainTime next_automatic_transfer_time_;
  // The last heartbeat at which the own disk had advanced or held every committed entry.
  BrainTime disk_progress_time_;
  LogIndex disk_progress_index_ = 0;
};

}  // namespace fleetbrain::raft

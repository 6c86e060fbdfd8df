#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "raft/delay_meter.h"
#include "raft/log.h"
#include "raft/timing.h"
#include "raft/types.h"
#include "support/common/random.h"

namespace fleetbrain::raft {

std::optional<Duration> decode_quorum_age(const Message& message);

// A history that has precedence over this member's, and may lack some of its entries.
struct RivalHistory {
  MemberId member_id;
  std::uint32_t generation = 0;
  LogIndex shared_index = 0;  // Where the two diverge; 0 if unknown.
  BrainTime contact_time;
};

// What all roles of one member share: the durable state, and the writes and messages that it has
// produced. It holds back each message that promises something until the disk has it.
class MemberState {
 public:
  MemberState(Options member_options, const StoredState& stored_state, LogReader& log_reader,
              Random generator);
  MemberState(const MemberState&) = delete;
  MemberState& operator=(const MemberState&) = delete;

  [[nodiscard]] MemberId get_id() const { return options.member_id; }
  [[nodiscard]] Term get_term() const { return hard_state_.term(); }
  [[nodiscard]] const HardState& get_hard_state() const { return hard_state_; }
  [[nodiscard]] HistoryRank get_history_rank() const {
    return make_history_rank(get_term(), state_generation);
  }
  // Schedules a write.
  HardState& edit_hard_state();
  [[nodiscard]] std::uint64_t get_incarnation(MemberId member_id) const;
  // Returns true if `number` is a new incarnation of that member.
  bool learn_incarnation(MemberId member_id, std::uint64_t number);
  // True while the log holds a restored backup, and the members have not agreed on its generation.
  // After that, another member can hold committed entries of the generation.
  [[nodiscard]] bool is_unused_restore() const;
  // Lowers the start of the quorum to at most that in `message`.
  void learn_quorum_start(const Message& message);
  [[nodiscard]] std::optional<Duration> get_quorum_age() const;

  // Returns a message without a body that carries the current term and incarnation vector.
  [[nodiscard]] Message make_message(MemberId receiver_id) const;
  void send_message(Message message);
  // Sends `message` once every change made so far is synced.
  void send_message_after_sync(Message message);
  // Drops all messages until every change made so far is synced.
  void suspend_messages() { suspension_write_id_ = get_barrier_write_id(); }

  // Returns the id of the write that completes every change made so far.
  [[nodiscard]] WriteId get_barrier_write_id() const;
  [[nodiscard]] bool is_synced(WriteId write_id) const { return write_id <= synced_write_id_; }
  void complete_writes(BrainTime now, WriteId write_id);
  // See RaftAppendReply.successor_delay_ns.
  [[nodiscard]] std::optional<Duration> get_successor_delay() const;

  [[nodiscard]] bool has_output() const;
  // Moves the write, the messages, the committed entries and the snapshot request to `output`.
  void drain_output(BrainTime now, Output& output);

  const Options options;
  std::vector<MemberId> seed_members = options.seed_members;
  std::vector<MemberId> possible_members;  // See Node::set_possible_members.
  ExternalRecords records;
  std::uint32_t state_generation = 0;  // See Node::set_state_generation.
  Log log;
  Timing timing;
  DelayMeter delay_meter;
  bool is_preferred_leader = true;  // See Node::set_preferred_leader.
  Random random;
  // These three are sent with every message; see RaftMessage.
  bool is_recovering = true;
  bool has_leader = false;
  std::optional<std::uint32_t> quorum_start_time_s;
  BrainTime quorum_start_time;  // Valid with quorum_start_time_s.
  BrainTime input_time;         // Of the current input.
  std::optional<MemberId> snapshot_source;
  std::optional<SlowLeaderTransfer> slow_leader_transfer;
  std::optional<RivalHistory> rival;       // Set only during a recovery.
  std::uint32_t outlasted_generation = 0;  // See Output.

 private:
  struct DeferredMessage {
    WriteId write_id;
    Message message;
  };

  [[nodiscard]] bool has_unwritten_changes() const;

  HardState hard_state_;
  bool is_hard_state_unwritten_ = false;
  WriteId issued_write_id_ = 0;
  WriteId synced_write_id_ = 0;
  WriteId suspension_write_id_ = 0;
  std::deque<BrainTime> write_issue_times_;  // Of the writes after synced_write_id_.
  std::vector<Message> messages_;
  std::deque<DeferredMessage> deferred_messages_;
};

}  // namespace fleetbrain::raft

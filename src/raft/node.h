#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "raft/types.h"

namespace fleetbrain::raft {

// Returns the state to store on every member of a new group, as if a snapshot had been installed.
// The group elects its first leader once all of `voters` run.
StoredState make_bootstrap_state(const std::vector<MemberId>& voters);
// The same for a group that starts from `backup`, in a later generation. Members may pass different
// values of `generation`; they agree on the highest.
StoredState make_restored_state(const std::vector<MemberId>& voters, const SnapshotMetadata& backup,
                                std::uint32_t generation);

// The reply of a process without a Node to a request with RaftRecoveryRequest.is_survey.
Message make_absence_reply(const Message& request, Term known_leader_term,
                           LogPosition known_commit_position = {});

std::string_view get_role_name(Role role);

// One member of a Raft group. Performs no I/O and reads no clock; not thread-safe. Every Node
// starts in Role::kRecovering, because its disk may be old (docs/design/consensus.md).
//
// After any batch of calls, call drain_output. Everything proposed between two drains shares one
// write and one message per follower.
class Node {
 public:
  // `random_seed` must differ between starts. `log_reader` must outlive the Node.
  Node(BrainTime now, Options options, const StoredState& stored_state, LogReader& log_reader,
       std::uint64_t random_seed);
  ~Node();

  // The latest value numbers a forced generation, and dates the start of a quorum.
  void set_wall_time(WallTime time);
  // Replaces Options::seed_members.
  void set_seed_members(std::vector<MemberId> member_ids);
  // Whether a slow leader may hand over to this member; true by default.
  void set_preferred_leader(bool is_preferred);
  // Every process that could hold a Node of this group. A group that has lost its quorum surveys
  // them for a later history before it starts again.
  void set_possible_members(std::vector<MemberId> member_ids);
  // Call both before the first input, and after each change.
  void set_external_records(const ExternalRecords& records);
  // The state machine can start a generation without a new range of terms. It orders histories.
  void set_state_generation(std::uint32_t generation);
  // Ignores a message that is malformed or is for another group or member.
  void handle_message(BrainTime now, Message message);
  // The writes up to and including `write_id` are synced and visible to the LogReader.
  void handle_sync_completion(BrainTime now, WriteId write_id);
  // No-op if now < get_next_deadline().
  void handle_timeout(BrainTime now);
  // Optional hint that the connection from `member_id` was closed. If that is the leader, the
  // election starts without the timeout. A wrong hint is harmless.
  void handle_disconnection(BrainTime now, MemberId member_id);
  // Optional hint that a large message occupies a connection with `member_id`, whose silence then
  // does not count for `duration`. It replaces the previous hint. A wrong one delays a failover.
  void suspend_timeout(BrainTime now, MemberId member_id, Duration duration);

  // Replaces the contents of `output`.
  void drain_output(BrainTime now, Output& output);
  // The time of the last call, if drain_output has more to deliver.
  [[nodiscard]] BrainTime get_next_deadline() const;

  // Fails if this member is not the leader, is transferring leadership, or has max_backlog_bytes
  // outstanding. The command is committed if an entry with the returned position is delivered.
  Result<LogPosition> propose_command(std::string command);
  // Starts a linearizable read, which ends with a ReadResult. Ids increase. Fails if this member is
  // not the leader or has max_pending_read_count reads outstanding.
  Result<ReadId> request_read();

  // Allows the entries through `index` to be erased. They must be applied, and that state must be
  // on disk no later than the next Write. A leader keeps what a responsive follower still needs.
  void compact_log(BrainTime now, LogIndex index);
  // Offers a completely received snapshot. If it returns true, the next Write has `snapshot` set,
  // and no entry is delivered until that write completes. If false, discard the snapshot.
  bool install_snapshot(BrainTime now, const SnapshotMetadata& metadata);

  // Leader only. Hands over to `successor_id`, by default the most advanced responsive voter.
  // Proposals fail until that succeeds or an election timeout passes.
  Result<> transfer_leadership(BrainTime now, std::optional<MemberId> successor_id = std::nullopt);
  // Leader only. Starts a change to `target_voters`, or redirects the one in progress; a later
  // leader continues it. New members catch up and are added one at a time, then old ones are
  // removed. The change ends once every target voter has synced the result. The caller starts a
  // Node with an empty StoredState on each new member.
  Result<> change_membership(BrainTime now, const std::vector<MemberId>& target_voters);
  // Operator's override for a group that has lost its quorum permanently; it can lose committed
  // entries. This member copies the most advanced log of the members that answer within a few
  // seconds, then leads a new generation with those members as target voters. It is
  // cancelled if a leader answers. Call it on one member only.
  Result<> force_recovery(BrainTime now);
  // Operator's assertion that `member_ids` will never return and that no other disk was rolled
  // back. The current recovery then needs only the others, if they are a majority with data.
  void declare_lost_members(const std::vector<MemberId>& member_ids);
  // Operator's choice of another history: makes is_obsolete() true.
  void discard_log(BrainTime now);

  [[nodiscard]] Role get_role() const;
  [[nodiscard]] Term get_term() const;
  [[nodiscard]] std::optional<MemberId> get_leader_id() const;
  // True if this member leads and has delivered every entry of earlier terms.
  [[nodiscard]] bool is_ready_leader() const;
  // True if a leader reported that this member is not in the group. The caller may stop the Node.
  [[nodiscard]] bool is_removed() const;
  // From the log or, if is_removed(), from the leader. See ExternalRecords::memberships.
  [[nodiscard]] MembershipRecord get_committed_membership() const;
  // True if this history had a quorum when another one started `generation`, or has covered it.
  [[nodiscard]] bool has_outlasted_generation(std::uint32_t generation) const;
  // True if the group has continued in a history from which this log may have diverged. The Node
  // does nothing more: the caller sets the disk aside, and starts a Node with an empty log and with
  // get_replacement_state().
  [[nodiscard]] bool is_obsolete() const;
  [[nodiscard]] HardState get_replacement_state() const;
  [[nodiscard]] ReplicationProgress get_progress() const;
  [[nodiscard]] Status get_status(BrainTime now) const;

 private:
  class Implementation;

  // Every input that has a time starts here, so that a stall is noticed before the input sets a
  // deadline. Otherwise the stall would be added to that new deadline too.
  Implementation& begin_input(BrainTime now);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fleetbrain::raft

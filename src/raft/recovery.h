#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "raft/member_state.h"
#include "raft/recovery_quorum.h"

namespace fleetbrain::raft {

// Answer the requests of recovering members, in every role.
void reply_to_recovery_request(MemberState& state, const Message& message, bool is_leader,
                               bool is_forced);
void reply_to_fetch_request(MemberState& state, const Message& message);

// Restores what an earlier incarnation of this member may have promised. It asks the group in
// rounds until has_recovery_quorum holds, and then waits until the own log is as advanced as any
// in that round. The entries come from the leader or, without one, from the most advanced member.
class Recovery {
 public:
  // Starts a new incarnation.
  Recovery(BrainTime now, MemberState& state);

  // Any member that writes to this one can know the current configuration.
  void add_contact(MemberId member_id);
  void handle_recovery_request(const Message& message);
  void handle_recovery_reply(const Message& message);
  // Returns true if the log may have changed.
  bool handle_fetch_reply(BrainTime now, Message& message);
  // Called when any member has a new incarnation, and after a long pause of this process.
  void restart_round(BrainTime now);
  // Waives the quorum for the replies that arrive by `deadline`.
  void force_completion(BrainTime now, BrainTime deadline);
  [[nodiscard]] bool is_forced() const { return force_deadline_.has_value(); }
  void declare_lost_members(const std::vector<MemberId>& member_ids);
  void record_absence(const Message& message);
  void record_other_generation(const Message& message);
  // True if a majority of the voters holds logs of other generations that are not just backups.
  [[nodiscard]] bool has_majority_in_other_generations() const;

  // Sends what is due. Returns true once the member has recovered.
  bool advance_recovery(BrainTime now, bool has_live_leader);
  [[nodiscard]] BrainTime get_next_deadline() const { return retry_deadline_; }
  // If the quorum was waived: the members that answered, including this one.
  [[nodiscard]] const std::vector<MemberId>& get_forced_members() const { return forced_members_; }
  [[nodiscard]] bool is_target_position(LogPosition position) const {
    return target_ && target_->position == position;
  }
  [[nodiscard]] std::string describe_progress() const;

 private:
  struct Target {
    MemberId source_id;
    LogPosition position;
  };
  struct OtherGeneration {
    std::uint32_t generation = 0;
    bool is_unused_restore = false;
    bool is_later = false;
  };

  // True while a rival history is in contact. No round completes then, or the members of a running
  // quorum could recover from each other in turn.
  [[nodiscard]] bool is_suspended() const;
  [[nodiscard]] RecoveryScope get_scope() const;
  // The possible members that could still report a later history. Empty while a quorum runs.
  [[nodiscard]] std::vector<MemberId> list_unsurveyed_members() const;
  void start_round(BrainTime now);
  void cancel_undecided_completion();
  void send_recovery_requests(bool is_retry_due);
  void evaluate_round(BrainTime now);
  void adopt_target(BrainTime now);
  void fetch_entries(BrainTime now, bool is_retry_due);

  MemberState& state_;
  std::set<MemberId> contacts_;
  std::map<MemberId, Term> absent_members_;                 // With RaftMessage.known_leader_term.
  std::map<MemberId, LogPosition> known_commit_positions_;  // Of absent members.
  BrainTime retry_deadline_;
  std::optional<BrainTime> seed_deadline_;  // Set while silent non-voters are waited for.

  std::optional<std::uint64_t> nonce_;  // Set during a round.
  std::set<MemberId> asked_members_;
  RecoveryReplies replies_;

  std::optional<Target> target_;
  BrainTime progress_time_;  // The last contact with a leader, or with a source that can help.
  std::optional<LogPosition> fetch_hint_;
  bool is_fetch_due_ = false;
  std::optional<WriteId> completion_write_id_;

  std::optional<BrainTime> force_deadline_;
  std::vector<MemberId> forced_members_;
  std::set<MemberId> lost_members_;
  std::map<MemberId, OtherGeneration> other_generations_;
};

}  // namespace fleetbrain::raft

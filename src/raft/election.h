#pragma once

#include <optional>
#include <set>

#include "raft/member_state.h"

namespace fleetbrain::raft {

// Detects the leader's failure, campaigns with a pre-vote first, and votes. Messages must be of
// the current term, and a recovering member may use only the leader tracking.
class Election {
 public:
  explicit Election(MemberState& state) : state_(state) {}

  void record_leader_contact(BrainTime now, MemberId leader_id);
  // A message of an earlier term shows that its leader was slow rather than dead.
  void record_deposed_leader_contact(BrainTime now, Term term);
  // Time during which this process did not run is no evidence against the leader.
  void record_stall(Duration duration);
  // Stops the timeout for `duration`, or until the next call or contact with the leader.
  void suspend_timeout(BrainTime now, Duration duration);
  // Called when this member wins.
  void conclude_campaign(BrainTime now);
  // Ends any campaign, forgets the leader and restarts the timeout.
  void reset_timeout(BrainTime now);
  // Campaigns without the timeout, in the order of member ids so that votes do not split.
  void expedite_campaign(BrainTime now);
  void handle_restart(BrainTime now, MemberId member_id);

  void handle_vote_request(BrainTime now, const Message& message);
  void handle_vote_reply(BrainTime now, const Message& message);
  void handle_timeout(BrainTime now);
  // Starts an election in the next term without a pre-vote.
  void start_election(BrainTime now);

  [[nodiscard]] bool has_won() const;
  // For the winner: by how much its first replies can be later than the usual timeout allows. The
  // votes are its only measurement of a round trip above the limits of Timing.
  [[nodiscard]] Duration get_first_reply_delay(BrainTime now) const;
  [[nodiscard]] Role get_role() const { return role_; }
  [[nodiscard]] std::optional<MemberId> get_leader_id() const { return leader_id_; }
  [[nodiscard]] bool has_live_leader(BrainTime now) const { return now < leader_expiry_time_; }
  [[nodiscard]] BrainTime get_next_deadline() const;

 private:
  struct Contact {
    Term term;
    BrainTime time;
  };

  [[nodiscard]] bool can_campaign() const;
  [[nodiscard]] bool has_vote_majority() const;
  void start_pre_vote(BrainTime now);
  void send_vote_requests(BrainTime now);
  void overtake_candidate(BrainTime now);
  void yield_to_candidate(BrainTime now, MemberId candidate_id, LogPosition candidate_position);
  [[nodiscard]] Duration get_doubled_timeout(int failure_count) const;
  Duration draw_campaign_timeout(BrainTime now);

  MemberState& state_;
  Role role_ = Role::kFollower;  // Or kPreCandidate or kCandidate.
  std::optional<MemberId> leader_id_;
  BrainTime deadline_;
  BrainTime retry_deadline_;
  BrainTime leader_expiry_time_;  // Pre-votes are refused until then.
  BrainTime suspension_end_time_;

  // The last message of the current and of the previous leader, to measure their silence.
  std::optional<Contact> contact_;
  std::optional<Contact> deposed_contact_;

  std::set<MemberId> votes_;
  WriteId vote_write_id_ = 0;
  BrainTime election_start_time_;
  bool has_yielded_ = false;
  int failed_election_count_ = 0;
  int granted_vote_count_ = 0;  // Since this member last had a leader.
};

}  // namespace fleetbrain::raft

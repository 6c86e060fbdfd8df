#pragma once

#include <optional>

#include "raft/election.h"
#include "raft/follower.h"
#include "raft/leader.h"
#include "raft/member_state.h"
#include "raft/node.h"
#include "raft/read_queue.h"
#include "raft/recovery.h"

namespace fleetbrain::raft {

// Owns the roles of a Node, routes inputs to them, and switches between them.
class Node::Implementation {
 public:
  Implementation(BrainTime now, Options options, const StoredState& stored_state,
                 LogReader& log_reader, std::uint64_t random_seed);

  void detect_stall(BrainTime now);
  void handle_message(BrainTime now, Message& message);
  void handle_timeout(BrainTime now);
  void handle_disconnection(BrainTime now, MemberId member_id);
  bool install_snapshot(BrainTime now, const SnapshotMetadata& metadata);
  Result<> force_recovery(BrainTime now);
  void discard_log(BrainTime now);
  void drain_output(BrainTime now, Output& output);
  [[nodiscard]] BrainTime get_next_deadline() const;

  MemberState state;
  Election election;
  ReadQueue reads;
  // `leader` excludes both others. A recovering member can follow a leader.
  std::optional<Leader> leader;
  std::optional<Follower> follower;
  std::optional<Recovery> recovery;
  std::optional<Configuration> removal_configuration;  // Committed, and without this member.
  std::optional<HardState> replacement_state;          // Set once the log is obsolete.
  WallTime wall_time;

 private:
  [[nodiscard]] bool is_stopped() const { return replacement_state || state.log.is_unreadable(); }
  [[nodiscard]] BrainTime get_timer_deadline() const;

  // node_history.cpp has these, force_recovery and start_generation.
  void update_leader_presence(BrainTime now);
  // Returns false if the sender's log and this one may belong to different histories.
  bool accept_history(BrainTime now, const Message& message);
  bool accept_other_generation(BrainTime now, const Message& message);
  [[nodiscard]] bool can_join_generation(BrainTime now, const Message& message) const;
  [[nodiscard]] bool must_yield_to_generation(BrainTime now, const Message& message) const;
  [[nodiscard]] bool is_leader_overdue(BrainTime now) const;
  void announce_to_non_members(BrainTime now);

  bool merge_incarnations(BrainTime now, const Message& message);
  [[nodiscard]] bool is_for_this_incarnation(const Message& message) const;
  void announce_state(const Message& message);
  void dispatch_recovery_message(BrainTime now, Message& message);
  void dispatch_term_message(BrainTime now, Message& message);
  void handle_append_request(BrainTime now, Message& message);

  void step_down(BrainTime now);
  void advance_term(BrainTime now, Term term);
  void start_recovery(BrainTime now);
  void finish_recovery(BrainTime now);
  void start_generation(BrainTime now, const std::vector<MemberId>& members);

  BrainTime leader_presence_time_;  // The last time with state.has_leader, or the start.
  BrainTime announcement_time_;
  BrainTime log_contact_time_;  // Of the last message from a member with a log of this generation.
  // The latest generation that the empty log has left for a majority in other generations.
  std::uint32_t abandoned_generation_ = 0;
  std::uint32_t forced_generation_ = 0;
  Term follower_term_ = 0;
  std::int64_t newest_send_time_ns_ = 0;  // Of the append requests of follower_term_.
};

}  // namespace fleetbrain::raft

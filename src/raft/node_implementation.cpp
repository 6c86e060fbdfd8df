#include "raft/node_implementation.h"

#include <fmt/format.h>

#include <algorithm>

#include "raft/configuration.h"
#include "raft/incarnation_vector.h"
#include "raft/message_validation.h"

namespace fleetbrain::raft {

Node::Implementation::Implementation(BrainTime now, Options options,
                                     const StoredState& stored_state, LogReader& log_reader,
                                     std::uint64_t random_seed)
    : state(std::move(options), stored_state, log_reader, Random(random_seed, to_nanoseconds(now))),
      election(state),
      leader_presence_time_(now) {
  state.input_time = now;
  start_recovery(now);
}

void Node::Implementation::handle_message(BrainTime now, Message& message) {
  // Release 0.4.0 inverts the id while a generation has no leader.
  const std::uint64_t group_id = state.options.group_id;
  if (is_stopped() || (message.group_id() != group_id && message.group_id() != ~group_id) ||
      message.receiver_id() != state.get_id().value) {
    return;
  }
  if (message.is_sender_absent() && recovery) {
    recovery->record_absence(message);
  }
  if (!is_well_formed(message) || !accept_history(now, message)) {
    return;
  }
  if (!merge_incarnations(now, message)) {
    announce_state(message);
    return;
  }
  if (message.term() > state.get_term()) {
    advance_term(now, message.term());
  }
  if (message.has_quorum_start_time_s() && is_for_this_incarnation(message)) {
    state.learn_quorum_start(message);
  }
  if (leader) {
    leader->notify_if_removed(MemberId{message.sender_id()});
  }
  if (message.body_case() == Message::BODY_NOT_SET && message.has_leader() && !state.has_leader) {
    // A leader that announces itself to a former member answers this with a removal notice.
    state.send_message(state.make_message(MemberId{message.sender_id()}));
  }
  dispatch_recovery_message(now, message);
  if (message.term() == state.get_term()) {
    dispatch_term_message(now, message);
  } else if (message.has_append_request()) {
    election.record_deposed_leader_contact(now, message.term());
    announce_state(message);
  } else if (message.has_vote_request()) {
    announce_state(message);
  }
}

// Returns false if the message is from an incarnation that a later one has superseded.
bool Node::Implementation::merge_incarnations(BrainTime now, const Message& message) {
  for (const proto::RaftIncarnation& incarnation : message.incarnations()) {
    const MemberId member_id{incarnation.member_id()};
    if (!state.learn_incarnation(member_id, incarnation.number())) {
      continue;
    }
    if (member_id == state.get_id()) {
      // The number is from a start that this disk does not remember, or from a second copy.
      start_recovery(now);
      continue;
    }
    election.handle_restart(now, member_id);
    if (leader) {
      leader->handle_restart(member_id);
    }
    if (recovery) {
      recovery->restart_round(now);
    }
  }
  const MemberId sender_id{message.sender_id()};
  return find_incarnation(message.incarnations(), sender_id) == state.get_incarnation(sender_id);
}

// True only for a message that was sent after this incarnation had started. Any other can describe
// a state that a restart or a lost disk has since ended, or answer a request about another log.
bool Node::Implementation::is_for_this_incarnation(const Message& message) const {
  return find_incarnation(message.incarnations(), state.get_id()) ==
         state.get_incarnation(state.get_id());
}

// Tells the sender of an outdated message the current term and incarnations.
void Node::Implementation::announce_state(const Message& message) {
  if (message.body_case() != Message::BODY_NOT_SET) {
    state.send_message(state.make_message(MemberId{message.sender_id()}));
  }
}

// These messages are valid in any term.
void Node::Implementation::dispatch_recovery_message(BrainTime now, Message& message) {
  if (message.has_recovery_request()) {
    if (recovery) {
      recovery->handle_recovery_request(message);
    }
    reply_to_recovery_request(state, message, leader.has_value(),
                              recovery && recovery->is_forced());
  } else if (message.has_fetch_request()) {
    reply_to_fetch_request(state, message);
  }
  if (!recovery) {
    return;
  }
  recovery->add_contact(MemberId{message.sender_id()});
  if (message.has_recovery_reply()) {
    recovery->handle_recovery_reply(message);
  } else if (message.has_fetch_reply() && is_for_this_incarnation(message) &&
             recovery->handle_fetch_reply(now, message)) {
    follower.reset();
  }
}

void Node::Implementation::dispatch_term_message(BrainTime now, Message& message) {
  const bool can_vote = !recovery && !leader;
  if (message.has_append_request() && !leader) {
    handle_append_request(now, message);
  } else if (message.has_append_reply() && leader && is_for_this_incarnation(message)) {
    leader->handle_append_reply(now, message);
  } else if (message.has_vote_request() && can_vote) {
    election.handle_vote_request(now, message);
  } else if (message.has_vote_reply() && can_vote && is_for_this_incarnation(message)) {
    election.handle_vote_reply(now, message);
  } else if (message.has_timeout_now() && can_vote && is_for_this_incarnation(message)) {
    election.start_election(now);
  } else if (message.has_removal_notice() && is_for_this_incarnation(message) &&
             message.removal_notice().commit_index() >= state.log.get_commit_index()) {
    removal_configuration = message.configuration();
  }
}

void Node::Implementation::handle_append_request(BrainTime now, Message& message) {
  const MemberId leader_id{message.sender_id()};
  proto::RaftAppendRequest& request = *message.mutable_append_request();
  state.timing.record_round_trip(now, Duration{request.round_trip_ns()});
  removal_configuration.reset();
  if (!follower || follower_term_ != state.get_term()) {
    follower.emplace(state, leader_id);
    follower_term_ = state.get_term();
    newest_send_time_ns_ = request.send_time_ns();
  }
  // An overtaken request does not show that the leader is still alive.
  if (request.send_time_ns() >= newest_send_time_ns_) {
    newest_send_time_ns_ = request.send_time_ns();
    election.record_leader_contact(now, leader_id);
  }
  follower->handle_append_request(request);
}

void Node::Implementation::handle_timeout(BrainTime now) {
  if (is_stopped()) {
    return;
  }
  if (leader) {
    if (!leader->handle_timeout(now)) {
      step_down(now);
      election.expedite_campaign(now);  // Its pre-vote tells any followers that still hear it.
    }
  } else if (!recovery) {
    election.handle_timeout(now);
  }
}

void Node::Implementation::handle_disconnection(BrainTime now, MemberId member_id) {
  if (election.get_leader_id() == member_id) {
    election.expedite_campaign(now);
  }
}

// An input that arrives well after the deadline shows that this process did not run.
void Node::Implementation::detect_stall(BrainTime now) {
  const Duration lateness = now - std::max(get_timer_deadline(), state.input_time);
  // Opening the store and catching up are not load, and must not slow the next failover.
  if (!recovery && !is_stopped() && lateness > state.options.heartbeat_interval / 4) {
    state.timing.record_silence(now, lateness);
    state.delay_meter.record_stall(now, lateness);
    election.record_stall(lateness);
  }
  // Another member can have forced a generation meanwhile, which the replies so far do not show.
  const bool was_paused = lateness > state.options.max_election_timeout / 2;
  if (was_paused && recovery) {
    recovery->restart_round(now);
  } else if (was_paused && leader) {
    leader->handle_pause();
  }
  state.input_time = now;
}

BrainTime Node::Implementation::get_timer_deadline() const {
  if (leader) {
    return leader->get_next_deadline();
  }
  if (recovery) {
    return recovery->get_next_deadline();
  }
  // The early wake-up lets detect_stall see a stall that ends near the election deadline.
  return std::min(election.get_next_deadline(),
                  state.input_time + 2 * state.options.heartbeat_interval);
}

BrainTime Node::Implementation::get_next_deadline() const {
  if (is_stopped()) {
    return BrainTime::max();
  }
  return state.has_output() || reads.is_round_due() ? state.input_time : get_timer_deadline();
}

bool Node::Implementation::install_snapshot(BrainTime now, const SnapshotMetadata& metadata) {
  const LogPosition position = decode_position(metadata.position());
  // A restored backup keeps the position that it had in an earlier generation.
  const bool is_of_this_history =
      get_generation(position.term) == get_generation(state.get_term()) ||
      (recovery && recovery->is_target_position(position));
  if (is_stopped() || leader || election.get_role() == Role::kCandidate ||
      position.index <= state.log.get_commit_index() || !is_of_this_history ||
      !is_valid_configuration(metadata.configuration())) {
    return false;
  }
  if (state.log.find_term(position.index) == position.term) {
    // The entries after it may have been acknowledged, so the log must stay.
    state.log.advance_commit_index(position.index);
    return false;
  }
  if (position.term > state.get_term()) {
    advance_term(now, position.term);
  }
  state.log.reset_to_snapshot(metadata);
  state.snapshot_source.reset();
  follower.reset();
  return true;
}

void Node::Implementation::step_down(BrainTime now) {
  leader.reset();
  follower.reset();
  state.has_leader = false;
  reads.fail_pending_reads();
  election.reset_timeout(now);
}

void Node::Implementation::advance_term(BrainTime now, Term term) {
  const bool is_new_generation = get_generation(term) != get_generation(state.get_term());
  HardState& hard_state = state.edit_hard_state();
  hard_state.set_term(term);
  hard_state.clear_voted_for();
  step_down(now);
  if (is_new_generation) {
    state.quorum_start_time_s.reset();
    start_recovery(now);  // The replies so far describe another history.
  }
}

void Node::Implementation::start_recovery(BrainTime now) {
  step_down(now);
  recovery.emplace(now, state);
}

void Node::Implementation::finish_recovery(BrainTime now) {
  const std::vector<MemberId> forced_members = recovery->get_forced_members();
  recovery.reset();
  state.rival.reset();
  state.is_recovering = false;
  // A time from a peer is kept, because this clock may be behind.
  if (!state.quorum_start_time_s) {
    state.quorum_start_time_s = to_unix_seconds(wall_time);
    state.quorum_start_time = now;
  }
  if (!forced_members.empty()) {
    start_generation(now, forced_members);
  } else if (!election.has_live_leader(now)) {
    election.expedite_campaign(now);
  }
}

void Node::Implementation::drain_output(BrainTime now, Output& output) {
  output.messages.clear();
  output.write.reset();
  output.committed_entries.clear();
  output.read_results.clear();
  output.snapshot_source.reset();
  output.slow_leader_transfer.reset();
  if (const std::optional<ReadResult> failed = reads.take_failed_reads()) {
    output.read_results.push_back(*failed);
  }
  if (is_stopped()) {
    return;
  }
  if (!recovery && !state.has_leader && is_leader_overdue(now) &&
      state.records.get_replacing_generation() != 0) {
    start_recovery(now);  // A quorum can also end without a restart of its members.
  }
  if (recovery && recovery->advance_recovery(now, election.has_live_leader(now))) {
    finish_recovery(now);
  }
  if (election.has_won()) {
    const Duration reply_delay = election.get_first_reply_delay(now);
    election.conclude_campaign(now);
    removal_configuration.reset();
    leader.emplace(now, state, reads);
    for (const MemberId voter_id : get_voters(state.log.get_configuration())) {
      leader->suspend_timeout(voter_id, now + reply_delay);
    }
  }
  if (follower_term_ != state.get_term()) {
    follower.reset();
  }
  update_leader_presence(now);
  if (leader) {
    leader->flush_messages(now);
  } else if (follower) {
    follower->flush_reply();
  }
  announce_to_non_members(now);
  state.drain_output(now, output);
  if (const std::optional<ReadResult> confirmed =
          leader ? leader->take_confirmed_reads() : std::nullopt) {
    output.read_results.push_back(*confirmed);
  }
}

}  // namespace fleetbrain::raft

// The part of a Node that keeps it in one history: it screens messages from other histories, and
// starts a generation after a forced recovery.
#include <fmt/format.h>

#include "raft/configuration.h"
#include "raft/history_conflict.h"
#include "raft/incarnation_vector.h"
#include "raft/node_implementation.h"

namespace fleetbrain::raft {
namespace {

// A restore replaces the backup's configuration, so equal positions do not imply equal voters.
bool has_same_restore(const Log& log, const Message& message) {
  return decode_position(message.restored_position()) == log.get_last_position() &&
         get_voters(message.configuration()) == get_voters(log.get_configuration());
}

// True if the quorum of `later` has run since it created a later generation, and that of `earlier`
// has run for longer. The ages come from monotonic clocks.
bool has_outlasted(const Message& earlier, const Message& later) {
  const std::optional<Duration> later_age = decode_quorum_age(later);
  return earlier.has_leader() && later.term() > earlier.term() && later_age &&
         later.quorum_start_time_s() == get_generation(later.term()) &&
         decode_quorum_age(earlier) > later_age;
}

bool has_had_leader(const MemberState& state) {
  return state.log.get_last_position().term > get_first_term(get_generation(state.get_term()));
}

// True if this log has no confirmed entry that the sender's history lacks; if that history has run
// throughout this one; or if it lists this member, as only its quorum or an operator can arrange.
bool is_succeeded_by_sender(const MemberState& state, const Message& message) {
  const LogPosition origin = decode_position(message.configuration().origin());
  return !has_had_leader(state) || has_outlasted(message, state.make_message(state.get_id())) ||
         (get_generation(origin.term) == get_generation(state.get_term()) &&
          state.log.get_last_position() <= origin) ||
         std::ranges::count(get_members(message.configuration()), state.get_id()) > 0;
}

// Returns the origin of either generation if it is in the other, and otherwise 0.
LogIndex find_shared_index(const MemberState& state, const Message& message) {
  const auto& [origin, earlier_term] =
      message.term() > state.get_term()
          ? std::pair(message.configuration().origin(), state.get_term())
          : std::pair(state.log.get_configuration().origin(), message.term());
  return get_generation(origin.term()) == get_generation(earlier_term) ? origin.index() : 0;
}

}  // namespace

void Node::Implementation::update_leader_presence(BrainTime now) {
  state.has_leader = leader || election.has_live_leader(now);
  if (state.has_leader) {
    leader_presence_time_ = now;
  }
}

bool Node::Implementation::accept_history(BrainTime now, const Message& message) {
  update_leader_presence(now);
  // Restores of different backups can have chosen the same generation.
  const bool has_other_backup = state.is_unused_restore() && message.has_restored_position() &&
                                !has_same_restore(state.log, message);
  if (get_generation(message.term()) != get_generation(state.get_term()) || has_other_backup) {
    return accept_other_generation(now, message);
  }
  if (!message.configuration().voters().empty()) {
    log_contact_time_ = now;
  }
  const Configuration& configuration = state.log.get_configuration();
  if (is_superseded(MemberId{message.sender_id()}, message.configuration(), configuration)) {
    announce_state(message);
    return false;
  }
  if (is_superseded(state.get_id(), configuration, message.configuration())) {
    // No commit of the later voters counted this log, so the member has lost nothing that it owes.
    replacement_state = state.get_hard_state();
    step_down(now);
  }
  return !replacement_state;
}

bool Node::Implementation::accept_other_generation(BrainTime now, const Message& message) {
  // A delayed message can outlive its generation's quorum, and can make a remaining follower report
  // a leader. Only a reply from the leader itself shows that the generation still runs.
  const proto::RaftHistoryReply& response = message.history_reply();
  const bool is_fresh = response.incarnation() == state.get_incarnation(state.get_id());
  const bool can_join = can_join_generation(now, message);
  if (can_join && is_fresh) {
    advance_term(now, message.term());
    return true;
  }
  if (recovery && is_fresh) {
    recovery->record_other_generation(message);
  }
  const bool must_yield = !can_join && must_yield_to_generation(now, message);
  if (!must_yield && has_outlasted(state.make_message(state.get_id()), message)) {
    state.outlasted_generation =
        std::max(state.outlasted_generation, get_history_rank(message).generation);
  }
  if (must_yield && !message.has_leader() && state.log.get_last_index() == 0) {
    // An empty log needs no quarantine, and a restart would join the same generation again.
    if (is_fresh && !message.configuration().voters().empty() && !message.has_restored_position()) {
      abandoned_generation_ = std::max(abandoned_generation_, get_generation(state.get_term()));
      log_contact_time_ = now;
      advance_term(now, message.term());
      return true;
    }
  } else if (must_yield && (!message.has_leader() || (is_fresh && response.is_from_leader()))) {
    if (is_succeeded_by_sender(state, message)) {
      discard_log(now);
      return false;
    }
    // Precedence depends on clocks, so it only suspends this history until an operator chooses.
    state.rival = {MemberId{message.sender_id()}, get_generation(message.term()),
                   find_shared_index(state, message), now};
    if (!recovery) {
      start_recovery(now);
    }
  }
  if (!message.has_history_reply() || response.requests_reply()) {
    const MemberId sender_id{message.sender_id()};
    Message reply = state.make_message(sender_id);
    proto::RaftHistoryReply& own_reply = *reply.mutable_history_reply();
    own_reply.set_incarnation(find_incarnation(message.incarnations(), sender_id));
    own_reply.set_is_from_leader(leader && leader->confirm_quorum(get_generation(message.term())));
    own_reply.set_requests_reply((can_join || must_yield) && !message.has_history_reply());
    if (const auto leader_id = election.get_leader_id(); leader_id && !leader && state.has_leader) {
      own_reply.set_leader_id(leader_id->value);
    }
    state.send_message(std::move(reply));
  } else if (must_yield && response.has_leader_id()) {
    // A former member can be unknown to that leader, and the leader to it.
    state.send_message(state.make_message(MemberId{response.leader_id()}));
  }
  return false;
}

void Node::Implementation::discard_log(BrainTime now) {
  replacement_state.emplace();
  step_down(now);
}

// True if this log is a prefix of every log of the sender's generation.
bool Node::Implementation::can_join_generation(BrainTime now, const Message& message) const {
  const bool is_later = message.term() > state.get_term();
  if (state.log.get_last_index() == 0) {
    // Each change of generation restarts the others' recovery rounds, so it must not alternate.
    const bool is_abandoned = get_generation(message.term()) <= abandoned_generation_ &&
                              now - log_contact_time_ <= 2 * state.options.max_election_timeout;
    return !state.has_leader && ((is_later && !is_abandoned) || message.has_leader());
  }
  // Each replica of a restore proposes a generation, and all take the highest.
  return is_later && state.is_unused_restore() && has_same_restore(state.log, message);
}

bool Node::Implementation::must_yield_to_generation(BrainTime now, const Message& message) const {
  if (!message.has_leader()) {
    return recovery && recovery->has_majority_in_other_generations();
  }
  // The terms date the two histories, unless a reinstatement has reversed their order.
  const HistoryRank own_rank = state.get_history_rank();
  const HistoryRank sender_rank = get_history_rank(message);
  const bool is_reversed = (sender_rank > own_rank) != (message.term() > state.get_term());
  const QuorumClaim own_claim{is_reversed ? own_rank.generation : own_rank.term_generation,
                              state.quorum_start_time_s, state.get_quorum_age()};
  const QuorumClaim sender_claim{is_reversed ? sender_rank.generation : sender_rank.term_generation,
                                 message.has_quorum_start_time_s()
                                     ? std::optional(message.quorum_start_time_s())
                                     : std::nullopt,
                                 decode_quorum_age(message)};
  if (has_precedence(sender_claim, own_claim)) {
    return true;
  }
  if (sender_claim.generation > own_claim.generation) {
    return is_leader_overdue(now);
  }
  return !has_had_leader(state);
}

bool Node::Implementation::is_leader_overdue(BrainTime now) const {
  return now - leader_presence_time_ > 2 * state.options.max_election_timeout;
}

// A brain that is not a member may run another history, or lead this one after all members of this
// configuration have left. A recovery contacts such brains itself.
void Node::Implementation::announce_to_non_members(BrainTime now) {
  if (now < announcement_time_ || recovery || (!leader && !is_leader_overdue(now))) {
    return;
  }
  announcement_time_ = now + state.options.max_election_timeout / 4;
  std::set<MemberId> receiver_ids(state.seed_members.begin(), state.seed_members.end());
  for (const proto::RaftIncarnation& incarnation : state.get_hard_state().incarnations()) {
    receiver_ids.insert(MemberId{incarnation.member_id()});
  }
  receiver_ids.erase(state.get_id());
  for (const MemberId member_id : get_members(state.log.get_configuration())) {
    receiver_ids.erase(member_id);
  }
  for (const MemberId receiver_id : receiver_ids) {
    state.send_message(state.make_message(receiver_id));
  }
}

Result<> Node::Implementation::force_recovery(BrainTime now) {
  if (leader || election.has_live_leader(now)) {
    return Error{fmt::format("the group has a leader, member_id={}",
                             election.get_leader_id().value_or(state.get_id()).value)};
  }
  if (!state.records.read_error.empty()) {
    return Error{state.records.read_error};
  }
  const Duration collection_time = state.options.max_election_timeout;
  std::uint32_t generation =
      get_next_generation(get_generation(state.get_term()), wall_time + collection_time);
  // Members take turns by the second, so that two that cannot reach each other choose differently.
  const std::vector<MemberId> members = get_members(state.log.get_configuration());
  const auto own_entry = std::ranges::find(members, state.get_id());
  while (own_entry != members.end() && members[generation % members.size()] != *own_entry) {
    ++generation;
  }
  if (generation > kMaxGeneration) {
    return Error{fmt::format("generation={} exceeds the limit of {}", generation, kMaxGeneration)};
  }
  // The delay has a limit, because the clock can be behind the current generation.
  const Duration delay = std::min<Duration>(WallTime{generation * 1s} - wall_time,
                                            collection_time + (std::ssize(members) + 1) * 1s);
  start_recovery(now);
  forced_generation_ = generation;
  recovery->force_completion(now, now + delay);
  return {};
}

// Makes this member the only voter. The others become obsolete when they see the new term, so they
// must not see it before it is synced here.
void Node::Implementation::start_generation(BrainTime now, const std::vector<MemberId>& members) {
  step_down(now);
  state.edit_hard_state().set_term(get_first_term(forced_generation_));
  state.quorum_start_time_s = forced_generation_;
  state.quorum_start_time = now;
  Entry entry;
  entry.set_term(state.get_term());
  *entry.mutable_configuration() =
      make_next_configuration(state.log.get_configuration(), {state.get_id()}, members);
  encode_position(state.log.get_last_position(), *entry.mutable_configuration()->mutable_origin());
  state.log.append_entry(std::move(entry));
  election.start_election(now);
  state.suspend_messages();
}

}  // namespace fleetbrain::raft

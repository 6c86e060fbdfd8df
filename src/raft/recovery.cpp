#include "raft/recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "raft/configuration.h"
#include "raft/incarnation_vector.h"

namespace fleetbrain::raft {

void reply_to_recovery_request(MemberState& state, const Message& message, bool is_leader,
                               bool is_forced) {
  Message response = state.make_message(MemberId{message.sender_id()});
  proto::RaftRecoveryReply& reply = *response.mutable_recovery_reply();
  reply.set_nonce(message.recovery_request().nonce());
  encode_position(state.log.get_last_position(), *reply.mutable_last_position());
  *reply.mutable_configuration() = state.log.get_configuration();
  reply.set_is_initialized(state.get_hard_state().is_initialized());
  reply.set_is_leader(is_leader);
  reply.set_is_forced(is_forced);
  reply.set_replacing_generation(state.records.get_replacing_generation());
  state.send_message_after_sync(std::move(response));
}

void reply_to_fetch_request(MemberState& state, const Message& message) {
  const std::optional<LogPosition> possible_match =
      state.log.find_possible_match(decode_position(message.fetch_request().hint()));
  Message response = state.make_message(MemberId{message.sender_id()});
  proto::RaftFetchReply& reply = *response.mutable_fetch_reply();
  encode_position(state.log.get_last_position(), *reply.mutable_last_position());
  reply.set_commit_index(state.log.get_commit_index());
  if (state.log.read_segment(possible_match.value_or(LogPosition{}).index + 1,
                             state.options.max_append_bytes, *reply.mutable_segment())) {
    state.send_message(std::move(response));
  }
}

Recovery::Recovery(BrainTime now, MemberState& state)
    : state_(state), seed_deadline_(now + state.options.max_election_timeout / 2) {
  const MemberId own_id = state_.get_id();
  state_.is_recovering = true;
  state_.learn_incarnation(own_id,
                           make_next_incarnation(state_.get_incarnation(own_id), state_.random()));
  start_round(now);
}

void Recovery::add_contact(MemberId member_id) {
  constexpr std::size_t kMaxContactCount = 64;
  if (contacts_.size() < kMaxContactCount) {
    contacts_.insert(member_id);
  }
}

void Recovery::start_round(BrainTime now) {
  nonce_ = state_.random();
  asked_members_.clear();
  replies_.clear();
  other_generations_.clear();
  retry_deadline_ = now;
  if (force_deadline_) {
    force_deadline_ = std::max(*force_deadline_, now + state_.options.max_election_timeout);
  }
}

// Every reply of a round then comes from an incarnation that had started before the round, so the
// answers describe one instant. Dropping only the restarted member's reply is not enough: two
// members could each reply from a lost disk at different times, and be counted as one loss.
void Recovery::restart_round(BrainTime now) {
  if (nonce_) {
    start_round(now);
  }
}

void Recovery::force_completion(BrainTime now, BrainTime deadline) {
  force_deadline_ = deadline;
  start_round(now);
}

void Recovery::cancel_undecided_completion() {
  if (forced_members_.empty()) {
    force_deadline_.reset();
  }
}

void Recovery::declare_lost_members(const std::vector<MemberId>& member_ids) {
  lost_members_ = {member_ids.begin(), member_ids.end()};
}

void Recovery::record_absence(const Message& message) {
  absent_members_[MemberId{message.sender_id()}] = message.known_leader_term();
  known_commit_positions_[MemberId{message.sender_id()}] =
      decode_position(message.known_commit_position());
}

void Recovery::record_other_generation(const Message& message) {
  const bool is_later = get_history_rank(message) > state_.get_history_rank();
  if (message.history_reply().is_from_leader() && is_later) {
    force_deadline_.reset();
  }
  if (!message.configuration().voters().empty()) {
    other_generations_[MemberId{message.sender_id()}] = {get_history_rank(message).generation,
                                                         message.has_restored_position(), is_later};
  }
}

bool Recovery::has_majority_in_other_generations() const {
  const std::uint32_t generation = get_generation(state_.get_term());
  const bool has_had_leader = state_.log.get_last_position().term > get_first_term(generation);
  const auto is_in_other_generation = [&](MemberId member_id) {
    const auto other = other_generations_.find(member_id);
    return other != other_generations_.end() && !other->second.is_unused_restore &&
           !replies_.contains(member_id) && (!has_had_leader || other->second.is_later);
  };
  // The voters on an old disk can have been replaced since.
  return has_majority(state_.log.get_configuration(), is_in_other_generation) ||
         2 * std::ranges::count_if(state_.seed_members, is_in_other_generation) >
             std::ssize(state_.seed_members);
}

std::vector<MemberId> Recovery::list_unsurveyed_members() const {
  std::vector<MemberId> member_ids;
  const bool has_replies = replies_.size() > 1 || state_.log.get_configuration().voters_size() == 1;
  // A bootstrap has no earlier quorum to replace.
  if (has_replies && state_.get_term() > get_first_term(0) &&
      std::ranges::all_of(replies_, [](const auto& item) { return item.second.is_recovering; })) {
    std::ranges::copy_if(state_.possible_members, std::back_inserter(member_ids), [&](MemberId id) {
      return !replies_.contains(id) && !absent_members_.contains(id);
    });
  }
  return member_ids;
}

bool Recovery::is_suspended() const {
  return state_.rival &&
         state_.input_time < state_.rival->contact_time + 2 * state_.options.max_election_timeout;
}

RecoveryScope Recovery::get_scope() const {
  RecoveryScope scope{.seed_members = state_.seed_members,
                      .awaits_all_seeds = seed_deadline_.has_value(),
                      .awaits_survey = seed_deadline_ && !list_unsurveyed_members().empty(),
                      .lost_members = lost_members_,
                      .covered_generation = state_.records.covered_generation,
                      .has_committed_work = state_.records.has_committed_work,
                      .read_error = state_.records.read_error};
  // A history that is about to start a generation has been chosen.
  if (state_.rival && (is_suspended() || scope.covered_generation != kMaxGeneration)) {
    scope.rival = fmt::format(
        "member {} holds another history, generation={}, which may lack the entries from index={} "
        "to "
        "{}",
        state_.rival->member_id.value, state_.rival->generation, state_.rival->shared_index + 1,
        state_.log.get_last_index());
  }
  for (const MembershipRecord& record : state_.records.memberships) {
    if (record.generation == get_generation(state_.get_term())) {
      scope.min_voter_change_count =
          std::max(scope.min_voter_change_count, record.voter_change_count);
    }
  }
  // This member's term is at least that of every reply.
  for (const auto& [member_id, leader_term] : absent_members_) {
    if (leader_term > state_.get_term() &&
        get_generation(leader_term) == get_generation(state_.get_term())) {
      scope.later_leader_witness = member_id;
    }
  }
  for (const auto& [member_id, position] : known_commit_positions_) {
    if (get_generation(position.term) == get_generation(state_.get_term()) &&
        position > scope.known_commit_position) {
      scope.known_commit_position = position;
      scope.commit_witness = member_id;
    }
  }
  return scope;
}

// A repeated order can reach two members. Only the lower id continues, unless the other has
// decided.
void Recovery::handle_recovery_request(const Message& message) {
  if (message.recovery_request().is_forced() && MemberId{message.sender_id()} < state_.get_id()) {
    cancel_undecided_completion();
  }
}

void Recovery::handle_recovery_reply(const Message& message) {
  const proto::RaftRecoveryReply& reply = message.recovery_reply();
  const MemberId sender_id{message.sender_id()};
  if (reply.nonce() == nonce_ && asked_members_.contains(sender_id)) {
    replies_[sender_id] = {.last_position = decode_position(reply.last_position()),
                           .is_recovering = message.is_recovering(),
                           .is_initialized = reply.is_initialized(),
                           .is_leader = reply.is_leader(),
                           .replacing_generation = reply.replacing_generation()};
    if (replies_[sender_id].last_position != LogPosition{}) {
      replies_[sender_id].configuration = reply.configuration();
    }
    if (reply.is_forced()) {
      cancel_undecided_completion();
    }
  }
}

void Recovery::send_recovery_requests(bool is_retry_due) {
  const Configuration& configuration = find_most_advanced(replies_).second.configuration;
  std::vector<MemberId> members = get_members(configuration);
  members.insert(members.end(), contacts_.begin(), contacts_.end());
  members.insert(members.end(), state_.seed_members.begin(), state_.seed_members.end());
  const std::vector<MemberId> unsurveyed_ids = list_unsurveyed_members();
  members.insert(members.end(), unsurveyed_ids.begin(), unsurveyed_ids.end());
  // A member that has answered is asked again, because it may have recovered since.
  std::set<MemberId> receivers;
  for (const MemberId member_id : members) {
    if (member_id != state_.get_id() && (asked_members_.insert(member_id).second || is_retry_due)) {
      receivers.insert(member_id);
    }
  }
  for (const MemberId receiver_id : receivers) {
    Message message = state_.make_message(receiver_id);
    message.mutable_recovery_request()->set_nonce(*nonce_);
    message.mutable_recovery_request()->set_is_forced(is_forced());
    message.mutable_recovery_request()->set_is_survey(
        std::ranges::count(unsurveyed_ids, receiver_id) > 0);
    message.mutable_recovery_request()->set_is_receiver_member(
        is_voter(configuration, receiver_id) || is_target_voter(configuration, receiver_id));
    state_.send_message(std::move(message));
  }
}

void Recovery::evaluate_round(BrainTime now) {
  replies_[state_.get_id()] = {.last_position = state_.log.get_last_position(),
                               .configuration = state_.log.get_configuration(),
                               .is_initialized = state_.get_hard_state().is_initialized(),
                               .replacing_generation = state_.records.get_replacing_generation()};
  // A new member that is still in an earlier generation holds nothing of this one.
  for (const auto& [member_id, other] : other_generations_) {
    const Configuration& own_configuration = state_.log.get_configuration();
    if (!other.is_later && is_target_voter(own_configuration, member_id) &&
        !is_voter(own_configuration, member_id)) {
      replies_.try_emplace(member_id);
    }
  }
  erase_superseded_replies(replies_);
  if (seed_deadline_ && now >= *seed_deadline_) {
    seed_deadline_.reset();
  }
  if (!is_suspended() && has_recovery_quorum(replies_, get_scope())) {
    force_deadline_.reset();
    forced_members_.clear();
    adopt_target(now);
    return;
  }
  if (!force_deadline_ || now < *force_deadline_) {
    return;
  }
  const Configuration& configuration = find_most_advanced(replies_).second.configuration;
  if (configuration.voters().empty() ||
      std::ranges::any_of(replies_, [](const auto& item) { return item.second.is_leader; })) {
    force_deadline_.reset();
    return;
  }
  forced_members_ = {state_.get_id()};
  for (const MemberId member_id : get_members(configuration)) {
    if (member_id != state_.get_id() && replies_.contains(member_id) &&
        forced_members_.size() < kMaxVoterCount) {
      forced_members_.push_back(member_id);
    }
  }
  adopt_target(now);
}

void Recovery::adopt_target(BrainTime now) {
  const auto& [source_id, response] = find_most_advanced(replies_);
  target_ = Target{source_id, response.last_position};
  nonce_.reset();
  progress_time_ = now;
  fetch_hint_.reset();
  is_fetch_due_ = true;
  // The term is at least that of every reply, and an earlier incarnation may have voted in it.
  state_.edit_hard_state().set_voted_for(state_.get_id().value);
}

bool Recovery::handle_fetch_reply(BrainTime now, Message& message) {
  proto::RaftFetchReply& reply = *message.mutable_fetch_reply();
  Log& log = state_.log;
  // Only a more advanced log is known to hold every committed entry that a merge can replace.
  if (!target_ || completion_write_id_ || MemberId{message.sender_id()} != target_->source_id ||
      decode_position(reply.last_position()) <= log.get_last_position()) {
    return false;
  }
  progress_time_ = now;
  LogSegment& segment = *reply.mutable_segment();
  const std::optional<LogPosition> previous_hint = fetch_hint_;
  if (const std::optional<LogIndex> merged_index = log.merge_segment(segment)) {
    log.advance_commit_index(std::min(reply.commit_index(), *merged_index));
    fetch_hint_ = LogPosition{log.find_term(*merged_index).value_or(0), *merged_index};
    is_fetch_due_ |= fetch_hint_ != previous_hint;
    return true;
  }
  if (segment.needs_snapshot() && segment.previous().index() > log.get_commit_index()) {
    state_.snapshot_source = target_->source_id;
    fetch_hint_.reset();
  } else {
    fetch_hint_ = log.get_rejection_hint(segment);
    is_fetch_due_ |= fetch_hint_ != previous_hint;
  }
  return false;
}

void Recovery::fetch_entries(BrainTime now, bool is_retry_due) {
  const Duration timeout =
      state_.timing.get_election_timeout(now) + 2 * state_.timing.get_synced_round_trip(now);
  if (!nonce_ && now - progress_time_ > timeout) {
    start_round(now);  // The source is gone, or no longer holds the target.
  }
  const bool is_disk_idle = state_.is_synced(state_.get_barrier_write_id());
  if ((is_fetch_due_ || is_retry_due) && is_disk_idle && target_->source_id != state_.get_id()) {
    is_fetch_due_ = false;
    Message message = state_.make_message(target_->source_id);
    encode_position(fetch_hint_.value_or(state_.log.get_last_position()),
                    *message.mutable_fetch_request()->mutable_hint());
    state_.send_message(std::move(message));
  } else if (!is_disk_idle) {
    progress_time_ = now;
  }
}

bool Recovery::advance_recovery(BrainTime now, bool has_live_leader) {
  const bool is_retry_due = now >= retry_deadline_;
  if (is_retry_due) {
    retry_deadline_ = now + state_.timing.get_retry_interval();
  }
  if (completion_write_id_) {
    return state_.is_synced(*completion_write_id_);
  }
  if (nonce_) {
    evaluate_round(now);
  }
  if (nonce_) {
    send_recovery_requests(is_retry_due);
  }
  if (!target_) {
    return false;
  }
  if (state_.log.get_last_position() >= target_->position) {
    state_.edit_hard_state().set_is_initialized(true);
    completion_write_id_ = state_.get_barrier_write_id();
    nonce_.reset();
  } else if (has_live_leader) {
    progress_time_ = now;
  } else {
    fetch_entries(now, is_retry_due);
  }
  return false;
}

std::string Recovery::describe_progress() const {
  if (completion_write_id_) {
    return "syncing the recovered state";
  }
  if (nonce_) {
    std::string text = replies_.empty() ? "asking the other members"
                                        : describe_missing_quorum(replies_, get_scope());
    for (const auto& [member_id, other] : other_generations_) {
      if (!replies_.contains(member_id) && !state_.rival) {
        text += fmt::format("; member {} holds another {}, in generation={}", member_id.value,
                            other.is_unused_restore ? "backup" : "history", other.generation);
      }
    }
    return text;
  }
  return fmt::format("catching up from last_index={} to index={} of member_id={}",
                     state_.log.get_last_index(), target_->position.index,
                     target_->source_id.value);
}

}  // namespace fleetbrain::raft

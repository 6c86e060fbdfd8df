#include "raft/election.h"

#include <algorithm>
#include <utility>

#include "raft/configuration.h"

namespace fleetbrain::raft {

void Election::record_leader_contact(BrainTime now, MemberId leader_id) {
  if (contact_ && contact_->term == state_.get_term()) {
    state_.timing.record_silence(now, now - contact_->time);
  } else {
    deposed_contact_ = contact_;
  }
  contact_ = Contact{state_.get_term(), now};
  reset_timeout(now);
  leader_id_ = leader_id;
  leader_expiry_time_ = now + state_.timing.get_election_timeout(now) * 3 / 4;
  failed_election_count_ = 0;
  granted_vote_count_ = 0;
}

void Election::record_deposed_leader_contact(BrainTime now, Term term) {
  for (std::optional<Contact>* contact : {&contact_, &deposed_contact_}) {
    if (*contact && (*contact)->term == term) {
      state_.timing.record_silence(now, now - (*contact)->time);
      contact->reset();
    }
  }
}

void Election::conclude_campaign(BrainTime now) {
  reset_timeout(now);
  failed_election_count_ = 0;
  granted_vote_count_ = 0;
}

void Election::record_stall(Duration duration) {
  if (role_ == Role::kFollower) {
    deadline_ += duration;
  }
  if (leader_id_) {
    leader_expiry_time_ += duration;
  }
}

void Election::suspend_timeout(BrainTime now, Duration duration) {
  const BrainTime previous_end_time = std::exchange(suspension_end_time_, now + duration);
  record_stall(suspension_end_time_ - std::max(now, previous_end_time));
}

void Election::reset_timeout(BrainTime now) {
  const Duration timeout = state_.timing.get_election_timeout(now);
  // The spread exceeds a round trip, so that the first pre-vote usually arrives before a second
  // one starts.
  const Duration spread = std::min(timeout / 2, state_.options.max_election_timeout / 8) +
                          2 * state_.timing.get_round_trip(now);
  role_ = Role::kFollower;
  leader_id_.reset();
  leader_expiry_time_ = {};
  suspension_end_time_ = {};
  deadline_ = now + state_.random.draw_duration(timeout, timeout + spread);
  has_yielded_ = false;
}

void Election::expedite_campaign(BrainTime now) {
  const auto rank = std::ranges::count_if(
      get_voters(state_.log.get_configuration()),
      [this](MemberId id) { return id < state_.get_id() && id != leader_id_; });
  const Duration step = state_.options.heartbeat_interval / 3 + state_.timing.get_round_trip(now);
  reset_timeout(now);
  contact_.reset();
  // The delay of the first voter gives the others time to get the same signal.
  deadline_ = std::min(deadline_, now + state_.options.heartbeat_interval / 6 + rank * step);
}

void Election::handle_restart(BrainTime now, MemberId member_id) {
  votes_.erase(member_id);
  if (leader_id_ == member_id) {
    expedite_campaign(now);
  }
}

void Election::handle_vote_request(BrainTime now, const Message& message) {
  const MemberId candidate_id{message.sender_id()};
  const proto::RaftVoteRequest& request = message.vote_request();
  const LogPosition candidate_position = decode_position(request.last_position());
  if (request.is_pre_vote() && leader_id_ == candidate_id) {
    // The leader has stepped down, probably because it cannot receive. It gets no head start.
    expedite_campaign(now);
    has_yielded_ = true;
  }
  const HardState& hard_state = state_.get_hard_state();
  const bool is_vote_available =
      request.is_pre_vote()
          ? !has_live_leader(now)
          : !hard_state.has_voted_for() || hard_state.voted_for() == candidate_id.value;
  if (!is_vote_available) {
    return;
  }
  if (candidate_position < state_.log.get_last_position()) {
    overtake_candidate(now);
    return;
  }
  Message reply = state_.make_message(candidate_id);
  reply.mutable_vote_reply()->set_is_pre_vote(request.is_pre_vote());
  if (request.is_pre_vote()) {
    yield_to_candidate(now, candidate_id, candidate_position);
    state_.send_message(std::move(reply));
    return;
  }
  if (!hard_state.has_voted_for()) {
    state_.edit_hard_state().set_voted_for(candidate_id.value);
    reset_timeout(now);
    // A voter that gives up sooner than its candidate would end each slow election.
    deadline_ = std::max(deadline_ + state_.timing.get_synced_round_trip(now),
                         now + get_doubled_timeout(granted_vote_count_++));
  }
  state_.send_message_after_sync(std::move(reply));
}

// A candidate with an older log may never win, so this member does not wait out its own timeout,
// unless it has endorsed another candidate that may still win.
void Election::overtake_candidate(BrainTime now) {
  const bool had_leader = contact_ && contact_->term == state_.get_term();
  if (role_ == Role::kFollower && !has_yielded_ && !has_live_leader(now) &&
      (had_leader || !state_.get_hard_state().has_voted_for())) {
    const Duration spread = state_.timing.get_retry_interval() + state_.timing.get_round_trip(now);
    deadline_ = std::min(deadline_, now + state_.random.draw_duration(spread / 2, 2 * spread));
  }
}

// Postpones the own campaign in favor of one that this member has just endorsed. It does so once,
// because a candidate that can send but not receive never wins.
void Election::yield_to_candidate(BrainTime now, MemberId candidate_id,
                                  LogPosition candidate_position) {
  const bool has_precedence =
      candidate_position > state_.log.get_last_position() || candidate_id < state_.get_id();
  if (has_yielded_ || role_ == Role::kCandidate ||
      (role_ == Role::kPreCandidate && !has_precedence)) {
    return;
  }
  has_yielded_ = true;
  role_ = Role::kFollower;
  deadline_ = std::max(deadline_, now + draw_campaign_timeout(now));
}

void Election::handle_vote_reply(BrainTime now, const Message& message) {
  const bool is_pre_vote = message.vote_reply().is_pre_vote();
  if (role_ != (is_pre_vote ? Role::kPreCandidate : Role::kCandidate)) {
    return;
  }
  if (!is_pre_vote && votes_.size() == 1) {
    // The only estimate until heartbeats are answered. Later votes include more retries.
    state_.timing.record_round_trip(now, now - election_start_time_);
  }
  votes_.insert(MemberId{message.sender_id()});
  if (is_pre_vote && has_vote_majority()) {
    start_election(now);
  }
}

void Election::handle_timeout(BrainTime now) {
  if (role_ != Role::kPreCandidate && now >= deadline_) {
    start_pre_vote(now);
  } else if (role_ != Role::kFollower && now >= retry_deadline_) {
    send_vote_requests(now);
  }
}

BrainTime Election::get_next_deadline() const {
  switch (role_) {
    case Role::kPreCandidate:
      return retry_deadline_;
    case Role::kCandidate:
      return std::min(deadline_, retry_deadline_);
    default:
      return deadline_;
  }
}

// A member whose removal is not committed may hold the only log that can win.
bool Election::can_campaign() const {
  return is_voter(state_.log.get_configuration(), state_.get_id()) ||
         is_voter(state_.log.get_committed_configuration(), state_.get_id());
}

bool Election::has_vote_majority() const {
  return has_majority(state_.log.get_configuration(),
                      [this](MemberId id) { return votes_.contains(id); });
}

bool Election::has_won() const {
  return role_ == Role::kCandidate && state_.is_synced(vote_write_id_) && has_vote_majority();
}

Duration Election::get_first_reply_delay(BrainTime now) const {
  const Duration vote_duration =
      std::min(now - election_start_time_, get_doubled_timeout(failed_election_count_));
  return std::max(vote_duration - state_.options.min_election_timeout, Duration{});
}

void Election::start_pre_vote(BrainTime now) {
  if (!can_campaign()) {
    // A leader answers with a removal notice, if that is the cause of the silence.
    reset_timeout(now);
    for (const MemberId voter_id : get_voters(state_.log.get_configuration())) {
      state_.send_message(state_.make_message(voter_id));
    }
    return;
  }
  role_ = Role::kPreCandidate;
  leader_id_.reset();
  votes_ = {state_.get_id()};
  if (has_vote_majority()) {
    start_election(now);
  } else {
    send_vote_requests(now);
  }
}

void Election::start_election(BrainTime now) {
  if (!can_campaign()) {
    return;
  }
  HardState& hard_state = state_.edit_hard_state();
  hard_state.set_term(hard_state.term() + 1);
  hard_state.set_voted_for(state_.get_id().value);
  vote_write_id_ = state_.get_barrier_write_id();
  reset_timeout(now);
  role_ = Role::kCandidate;
  votes_ = {state_.get_id()};
  deadline_ = now + draw_campaign_timeout(now);
  ++failed_election_count_;
  election_start_time_ = now;
  send_vote_requests(now);
}

// Doubles with each failure, so that an election also ends on a network or disk that is slower
// than any measurement so far.
Duration Election::get_doubled_timeout(int failure_count) const {
  constexpr int kMaxDoublingCount = 5;
  return state_.options.min_election_timeout * (1 << std::min(failure_count, kMaxDoublingCount));
}

Duration Election::draw_campaign_timeout(BrainTime now) {
  const Duration timeout = get_doubled_timeout(failed_election_count_);
  return state_.random.draw_duration(timeout / 2, timeout) +
         2 * state_.timing.get_synced_round_trip(now);
}

void Election::send_vote_requests(BrainTime now) {
  const Duration interval = state_.timing.get_retry_interval();
  retry_deadline_ = now + state_.random.draw_duration(interval / 2, interval);
  for (const MemberId voter_id : get_voters(state_.log.get_configuration())) {
    if (!votes_.contains(voter_id)) {
      Message message = state_.make_message(voter_id);
      proto::RaftVoteRequest& request = *message.mutable_vote_request();
      request.set_is_pre_vote(role_ == Role::kPreCandidate);
      encode_position(state_.log.get_last_position(), *request.mutable_last_position());
      state_.send_message(std::move(message));
    }
  }
}

}  // namespace fleetbrain::raft

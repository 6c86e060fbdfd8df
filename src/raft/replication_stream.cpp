#include "raft/replication_stream.h"

#include <algorithm>

namespace fleetbrain::raft {

ReplicationStream::ReplicationStream(MemberState& state, MemberId follower_id, LogIndex next_index)
    : state_(state), follower_id_(follower_id), next_index_(next_index) {}

void ReplicationStream::send_heartbeat(BrainTime now, std::uint64_t sequence) {
  is_probe_due_ = false;
  send_append(now, sequence, 0);
}

void ReplicationStream::send_entries(BrainTime now, std::uint64_t sequence) {
  if (is_probe_due_) {
    send_heartbeat(now, sequence);
  }
  const Log& log = state_.log;
  while (!is_probing_ && next_index_ > log.get_compacted_index() &&
         next_index_ <= log.get_last_index() &&
         inflight_bytes_ < state_.options.max_inflight_bytes) {
    if (!send_append(now, sequence, state_.options.max_append_bytes)) {
      return;
    }
  }
}

bool ReplicationStream::send_append(BrainTime now, std::uint64_t sequence, std::size_t max_bytes) {
  Message message = state_.make_message(follower_id_);
  proto::RaftAppendRequest& request = *message.mutable_append_request();
  if (!state_.log.read_segment(next_index_, max_bytes, *request.mutable_segment())) {
    return false;
  }
  request.set_commit_index(state_.log.get_commit_index());
  request.set_sequence(sequence);
  request.set_send_time_ns(to_nanoseconds(now));
  request.set_round_trip_ns(round_trip_.count());
  sent_sequence_ = sequence;

  std::size_t byte_count = 0;
  for (const Entry& entry : request.segment().entries()) {
    byte_count += get_entry_size(entry);
  }
  if (byte_count > 0) {
    next_index_ += request.segment().entries_size();
    inflight_appends_.push_back({next_index_ - 1, byte_count});
    inflight_bytes_ += byte_count;
  }
  state_.send_message(std::move(message));
  return true;
}

void ReplicationStream::handle_reply(BrainTime now, const Message& message) {
  const proto::RaftAppendReply& reply = message.append_reply();
  if (reply.match_index() > state_.log.get_last_index() ||
      (message.is_recovering() && has_recovered_)) {
    return;
  }
  has_replied_ = true;
  silent_interval_count_ = 0;
  if (!message.is_recovering()) {
    if (!has_recovered_) {
      // A recovering member can replace entries that it has acknowledged.
      match_index_ = 0;
      has_recovered_ = true;
    }
    counted_sequence_ = std::max(counted_sequence_, reply.sequence());
  }
  if (reply.has_echoed_time_ns() && reply.echoed_time_ns() >= 0) {
    const Duration sample = now - BrainTime{Duration{reply.echoed_time_ns()}};
    if (sample >= Duration{} && sample <= state_.options.max_election_timeout) {
      round_trip_ += (sample - round_trip_) / 8;
      state_.timing.record_round_trip(now, round_trip_);
    }
  }
  if (reply.has_rejection_hint()) {
    handle_rejection(reply);
  } else {
    handle_acceptance(reply);
  }
}

void ReplicationStream::handle_acceptance(const proto::RaftAppendReply& reply) {
  match_index_ = std::max(match_index_, reply.match_index());
  next_index_ = std::max(next_index_, match_index_ + 1);
  while (!inflight_appends_.empty() && inflight_appends_.front().last_index <= match_index_) {
    inflight_bytes_ -= inflight_appends_.front().byte_count;
    inflight_appends_.pop_front();
  }
  if (reply.sequence() > obsolete_sequence_) {
    is_probing_ = false;
  }
}

void ReplicationStream::handle_rejection(const proto::RaftAppendReply& reply) {
  if (reply.sequence() <= obsolete_sequence_) {
    return;
  }
  const std::optional<LogPosition> possible_match =
      state_.log.find_possible_match(decode_position(reply.rejection_hint()));
  if (!has_recovered_) {
    match_index_ = 0;
  }
  // An index in the compacted range makes the heartbeats ask for a snapshot.
  const LogIndex next_index =
      std::max(match_index_, possible_match.value_or(LogPosition{}).index) + 1;
  is_probe_due_ = next_index != next_index_;
  next_index_ = next_index;
  is_probing_ = true;
  obsolete_sequence_ = sent_sequence_;
  inflight_appends_.clear();
  inflight_bytes_ = 0;
}

bool ReplicationStream::has_timed_out(BrainTime now) const {
  const Duration timeout =
      2 * (state_.timing.get_election_timeout(now) + state_.timing.get_round_trip(now));
  return silent_interval_count_ * state_.options.heartbeat_interval > timeout;
}

}  // namespace fleetbrain::raft

#include "raft/replication_stream.h"

#include <algorithm>
#include <utility>

namespace fleetbrain::raft {
namespace {

// Heartbeats per heartbeat interval to a follower whose reply is overdue.
constexpr int kRetryRateFactor = 3;

std::size_t count_entry_bytes(const LogSegment& segment) {
  std::size_t byte_count = 0;
  for (const Entry& entry : segment.entries()) {
    byte_count += get_entry_size(entry);
  }
  return byte_count;
}

}  // namespace

ReplicationStream::ReplicationStream(MemberState& state, MemberId follower_id, LogIndex next_index)
    : state_(state), follower_id_(follower_id), next_index_(next_index) {}

void ReplicationStream::start_heartbeat_interval(BrainTime now) {
  silent_interval_count_ += now >= suspension_end_time_ ? 1 : 0;
  is_probe_due_ = true;
}

void ReplicationStream::handle_timeout(BrainTime now) {
  if (now < retry_time_) {
    return;
  }
  is_probe_due_ |= !has_timed_out(now);
  retry_time_ = has_timed_out(now) ? BrainTime::max()
                                   : now + state_.options.heartbeat_interval / kRetryRateFactor;
}

void ReplicationStream::send_heartbeat(BrainTime now, std::uint64_t sequence) {
  if (std::exchange(is_probe_due_, false) && !has_timed_out(now)) {
    repeat_entries(now, sequence);
  }
  send_append(now, sequence, 0);
}

// Without this, a lost append costs a rejection, a probe and a second append, and each of those
// three round trips can be lost too.
void ReplicationStream::repeat_entries(BrainTime now, std::uint64_t sequence) {
  const std::size_t max_bytes = state_.options.max_repeated_bytes;
  if (!is_probing_ && (inflight_appends_.empty() || inflight_bytes_ > max_bytes)) {
    return;
  }
  const LogIndex first_index = is_probing_ ? next_index_ : inflight_appends_.front().first_index;
  LogSegment segment;
  if (state_.log.read_segment(first_index, max_bytes, segment) && !segment.entries().empty() &&
      segment.ByteSizeLong() <= 2 * max_bytes) {
    send_segment(now, sequence, std::move(segment));
  }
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
  LogSegment segment;
  if (!state_.log.read_segment(next_index_, max_bytes, segment)) {
    return false;
  }
  if (const std::size_t byte_count = count_entry_bytes(segment); byte_count > 0) {
    const LogIndex first_index = std::exchange(next_index_, next_index_ + segment.entries_size());
    inflight_appends_.push_back({first_index, next_index_ - 1, byte_count});
    inflight_bytes_ += byte_count;
  }
  send_segment(now, sequence, std::move(segment));
  return true;
}

void ReplicationStream::send_segment(BrainTime now, std::uint64_t sequence, LogSegment segment) {
  Message message = state_.make_message(follower_id_);
  proto::RaftAppendRequest& request = *message.mutable_append_request();
  *request.mutable_segment() = std::move(segment);
  request.set_commit_index(state_.log.get_commit_index());
  request.set_sequence(sequence);
  request.set_send_time_ns(to_nanoseconds(now));
  request.set_round_trip_ns(round_trip_.count());
  request.set_long_round_trip_ns(long_round_trip_.count());
  if (has_timed_out(now)) {
    request.set_reply_silence_ns(
        (silent_interval_count_ * state_.options.heartbeat_interval).count());
  }
  if (std::exchange(sent_sequence_, sequence) == 0) {
    retry_time_ = now + state_.options.heartbeat_interval / kRetryRateFactor;
  }
  state_.send_message(std::move(message));
}

// A pause or a delayed message yields long samples, in the first case many at once. Both the number
// of samples and their effect are therefore limited.
void ReplicationStream::record_round_trip(BrainTime now, Duration sample) {
  const Duration interval = state_.options.heartbeat_interval;
  const bool is_long = sample > state_.options.max_election_timeout;
  long_round_trip_ = is_long ? sample : Duration{};
  if (sample < Duration{} || is_long || now < next_sample_time_) {
    return;
  }
  next_sample_time_ = now + interval / 2;
  round_trip_ += (std::min(sample, 2 * round_trip_ + interval) - round_trip_) / 8;
  state_.timing.record_round_trip(now, round_trip_);
}

void ReplicationStream::handle_reply(BrainTime now, const Message& message) {
  const proto::RaftAppendReply& reply = message.append_reply();
  if (reply.match_index() > state_.log.get_last_index() ||
      (message.is_recovering() && has_recovered_)) {
    return;
  }
  has_replied_ = true;
  // An overtaken reply does not show that the follower is still alive.
  if (reply.sequence() >= newest_reply_sequence_) {
    newest_reply_sequence_ = reply.sequence();
    silent_interval_count_ = 0;
    const Duration interval = state_.options.heartbeat_interval;
    retry_time_ = now + interval + interval / kRetryRateFactor;
  }
  if (!message.is_recovering()) {
    if (!has_recovered_) {
      // A recovering member can replace entries that it has acknowledged.
      match_index_ = 0;
      has_recovered_ = true;
    }
    counted_sequence_ = std::max(counted_sequence_, reply.sequence());
  }
  if (reply.has_echoed_time_ns() && reply.echoed_time_ns() >= 0) {
    record_round_trip(now, now - BrainTime{Duration{reply.echoed_time_ns()}});
    successor_delay_ = reply.has_successor_delay_ns() && reply.successor_delay_ns() >= 0
                           ? std::optional(Duration{reply.successor_delay_ns()})
                           : std::nullopt;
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
  is_probe_due_ |= next_index != next_index_;
  next_index_ = next_index;
  is_probing_ = true;
  obsolete_sequence_ = sent_sequence_;
  inflight_appends_.clear();
  inflight_bytes_ = 0;
}

bool ReplicationStream::has_timed_out(BrainTime now) const {
  const Duration timeout = state_.timing.get_election_timeout(now) +
                           state_.options.min_election_timeout +
                           2 * state_.timing.get_round_trip(now);
  return silent_interval_count_ * state_.options.heartbeat_interval > timeout;
}

}  // namespace fleetbrain::raft

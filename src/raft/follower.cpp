#include "raft/follower.h"

#include <algorithm>

namespace fleetbrain::raft {

void Follower::handle_append_request(proto::RaftAppendRequest& request) {
  leader_commit_index_ = std::max(leader_commit_index_, request.commit_index());
  reply_silence_ = Duration{request.reply_silence_ns()};
  long_round_trip_ = Duration{request.long_round_trip_ns()};
  LogSegment& segment = *request.mutable_segment();
  const std::optional<LogIndex> merged_index = state_.log.merge_segment(segment);
  if (!merged_index) {
    send_rejection(request);
    return;
  }
  checked_index_ = std::max(checked_index_, *merged_index);
  accepted_sequence_ = std::max(accepted_sequence_, request.sequence());
  state_.log.advance_commit_index(std::min(request.commit_index(), checked_index_));
  if (segment.entries().empty()) {
    heartbeat_time_ns_ = request.send_time_ns();
  }
}

void Follower::send_rejection(const proto::RaftAppendRequest& request) {
  const LogSegment& segment = request.segment();
  if (segment.needs_snapshot() && segment.previous().index() > state_.log.get_commit_index()) {
    state_.snapshot_source = leader_id_;
  }
  Message message = state_.make_message(leader_id_);
  proto::RaftAppendReply& reply = *message.mutable_append_reply();
  reply.set_sequence(request.sequence());
  reply.set_echoed_time_ns(request.send_time_ns());
  encode_position(state_.log.get_rejection_hint(segment), *reply.mutable_rejection_hint());
  state_.send_message(std::move(message));
}

void Follower::flush_reply() {
  const LogIndex match_index = std::min(checked_index_, state_.log.get_synced_index());
  if (match_index <= acknowledged_index_ && !heartbeat_time_ns_) {
    return;
  }
  Message message = state_.make_message(leader_id_);
  proto::RaftAppendReply& reply = *message.mutable_append_reply();
  reply.set_sequence(accepted_sequence_);
  reply.set_match_index(match_index);
  if (heartbeat_time_ns_) {
    reply.set_echoed_time_ns(*heartbeat_time_ns_);
    if (const std::optional<Duration> delay = state_.get_successor_delay()) {
      reply.set_successor_delay_ns(delay->count());
    }
  }
  state_.send_message(std::move(message));
  acknowledged_index_ = match_index;
  heartbeat_time_ns_.reset();
}

}  // namespace fleetbrain::raft

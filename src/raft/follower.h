#pragma once

#include <optional>

#include "raft/member_state.h"

namespace fleetbrain::raft {

// Receives the log from the leader of one term and acknowledges it.
class Follower {
 public:
  Follower(MemberState& state, MemberId leader_id) : state_(state), leader_id_(leader_id) {}

  void handle_append_request(proto::RaftAppendRequest& request);
  // Sends one reply for all requests and syncs since the last call, if any is due.
  void flush_reply();
  [[nodiscard]] ReplicationProgress get_progress() const {
    return {state_.log.get_commit_index(), leader_commit_index_, reply_silence_, long_round_trip_};
  }

 private:
  void send_rejection(const proto::RaftAppendRequest& request);

  MemberState& state_;
  MemberId leader_id_;
  // The log is known to equal the leader's through this index. Later entries can be left from
  // another term, so neither an acknowledgement nor the commit index may pass it.
  LogIndex checked_index_ = 0;
  LogIndex acknowledged_index_ = 0;
  LogIndex leader_commit_index_ = 0;
  Duration reply_silence_{};
  Duration long_round_trip_{};
  std::uint64_t accepted_sequence_ = 0;
  // Set while a heartbeat is unanswered.
  std::optional<std::int64_t> heartbeat_time_ns_;
};

}  // namespace fleetbrain::raft

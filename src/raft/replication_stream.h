#pragma once

#include <deque>

#include "raft/member_state.h"

namespace fleetbrain::raft {

// A leader's view of one incarnation of one follower: what it has, and what to send it next.
// Appends are pipelined up to max_inflight_bytes. After a rejection the stream sends only
// heartbeats until one is accepted. Against lost messages, a heartbeat of the timer also repeats a
// small amount of unacknowledged entries, and a follower that falls silent gets extra ones.
class ReplicationStream {
 public:
  ReplicationStream(MemberState& state, MemberId follower_id, LogIndex next_index);

  // Both take the leader's sequence number for the requests that they send.
  void send_heartbeat(BrainTime now, std::uint64_t sequence);
  void send_entries(BrainTime now, std::uint64_t sequence);
  void handle_reply(BrainTime now, const Message& message);
  // Makes a heartbeat due in the next send_entries.
  void start_heartbeat_interval(BrainTime now);
  // Silence before `end_time` does not count.
  void suspend_timeout(BrainTime end_time) { suspension_end_time_ = end_time; }
  // Makes an extra heartbeat due if `now` has reached get_retry_time().
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_retry_time() const { return retry_time_; }

  // Zero while the follower is recovering, because it then counts toward no quorum.
  [[nodiscard]] LogIndex get_counted_index() const { return has_recovered_ ? match_index_ : 0; }
  [[nodiscard]] std::uint64_t get_counted_sequence() const { return counted_sequence_; }

  [[nodiscard]] LogIndex get_match_index() const { return match_index_; }
  // See RaftAppendReply.successor_delay_ns.
  [[nodiscard]] std::optional<Duration> get_successor_delay() const { return successor_delay_; }
  [[nodiscard]] bool is_recovering() const { return has_replied_ && !has_recovered_; }
  // Silence is counted in heartbeats sent, so a stall of the leader itself is not held against the
  // follower.
  [[nodiscard]] bool has_timed_out(BrainTime now) const;
  // True if the follower answers and counts toward quorums.
  [[nodiscard]] bool is_active(BrainTime now) const {
    return has_recovered_ && !has_timed_out(now);
  }

 private:
  struct InflightAppend {
    LogIndex first_index;
    LogIndex last_index;
    std::size_t byte_count;
  };

  bool send_append(BrainTime now, std::uint64_t sequence, std::size_t max_bytes);
  void send_segment(BrainTime now, std::uint64_t sequence, LogSegment segment);
  void repeat_entries(BrainTime now, std::uint64_t sequence);
  void record_round_trip(BrainTime now, Duration sample);
  void handle_acceptance(const proto::RaftAppendReply& reply);
  void handle_rejection(const proto::RaftAppendReply& reply);

  MemberState& state_;
  MemberId follower_id_;
  LogIndex next_index_;
  LogIndex match_index_ = 0;
  std::deque<InflightAppend> inflight_appends_;
  std::size_t inflight_bytes_ = 0;

  bool is_probing_ = false;
  bool is_probe_due_ = false;  // A heartbeat, after any entries that it repeats.
  BrainTime retry_time_ = BrainTime::max();
  std::uint64_t sent_sequence_ = 0;
  // Replies up to this sequence answer requests that were sent before the last rejection.
  std::uint64_t obsolete_sequence_ = 0;
  std::uint64_t counted_sequence_ = 0;
  std::uint64_t newest_reply_sequence_ = 0;

  bool has_replied_ = false;
  bool has_recovered_ = false;
  std::int64_t silent_interval_count_ = 0;
  BrainTime suspension_end_time_ = BrainTime::min();
  Duration round_trip_{};
  Duration long_round_trip_{};
  std::optional<Duration> successor_delay_;
  BrainTime next_sample_time_ = BrainTime::min();
};

}  // namespace fleetbrain::raft

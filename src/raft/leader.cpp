#include "raft/leader.h"

#include <fmt/format.h>

#include <algorithm>

#include "raft/configuration.h"

namespace fleetbrain::raft {

Leader::Leader(BrainTime now, MemberState& state, ReadQueue& reads)
    : state_(state),
      reads_(reads),
      no_op_index_(append_entry(Entry{}).index),
      heartbeat_deadline_(now + state.options.heartbeat_interval),
      catch_up_index_(no_op_index_),
      disk_progress_time_(now) {
  update_streams(no_op_index_);
}

LogPosition Leader::append_entry(Entry entry) {
  entry.set_term(state_.get_term());
  return state_.log.append_entry(std::move(entry));
}

Result<LogPosition> Leader::propose_command(std::string command) {
  if (transfer_) {
    return Error{fmt::format("leadership is being transferred to member_id={}",
                             transfer_->successor_id.value)};
  }
  if (state_.log.is_backlog_full()) {
    return Error{fmt::format("unapplied entries exceed max_backlog_bytes={}",
                             state_.options.max_backlog_bytes)};
  }
  Entry entry;
  entry.set_command(std::move(command));
  return append_entry(std::move(entry));
}

void Leader::handle_append_reply(BrainTime now, const Message& message) {
  const auto stream = streams_.find(MemberId{message.sender_id()});
  if (stream != streams_.end()) {
    stream->second.handle_reply(now, message);
  }
}

void Leader::handle_restart(MemberId member_id) {
  if (streams_.erase(member_id) > 0) {
    update_streams(state_.log.get_last_index() + 1);
    is_heartbeat_due_ = true;
  }
}

void Leader::suspend_timeout(MemberId member_id, BrainTime end_time) {
  if (const auto stream = streams_.find(member_id); stream != streams_.end()) {
    stream->second.suspend_timeout(end_time);
  }
}

void Leader::handle_pause() { sequence_after_pause_ = request_round(); }

bool Leader::confirm_quorum(std::uint32_t other_generation) {
  if (!sequences_by_generation_.contains(other_generation)) {
    sequences_by_generation_[other_generation] = request_round();
  }
  return get_confirmed_sequence() >= sequences_by_generation_[other_generation];
}

std::uint64_t Leader::request_round() {
  is_heartbeat_due_ = true;
  return sequence_ + 1;
}

std::uint64_t Leader::get_confirmed_sequence() const {
  return find_majority_value(state_.log.get_configuration(), [this](MemberId id) {
    return id == state_.get_id() ? sequence_ + 1 : streams_.at(id).get_counted_sequence();
  });
}

BrainTime Leader::get_next_deadline() const {
  BrainTime deadline = heartbeat_deadline_;
  for (const auto& [member_id, stream] : streams_) {
    deadline = std::min(deadline, stream.get_retry_time());
  }
  return deadline;
}

bool Leader::handle_timeout(BrainTime now) {
  for (auto& [member_id, stream] : streams_) {
    stream.handle_timeout(now);
  }
  if (now < heartbeat_deadline_) {
    return true;
  }
  heartbeat_deadline_ = now + state_.options.heartbeat_interval;
  is_heartbeat_due_ = true;
  for (auto& [member_id, stream] : streams_) {
    stream.start_heartbeat_interval(now);
  }
  if (transfer_) {
    transfer_->is_order_due = true;
  }
  advance_membership(now);
  update_catch_up_round(now);
  check_own_delay(now);
  check_own_disk(now);
  return has_quorum(now);
}

bool Leader::is_active(BrainTime now, MemberId member_id) const {
  const auto stream = streams_.find(member_id);
  return member_id == state_.get_id() ||
         (stream != streams_.end() && stream->second.is_active(now));
}

bool Leader::has_quorum(BrainTime now) const {
  return has_majority(state_.log.get_configuration(), [&](MemberId id) {
    // Unlike is_active, this gives a follower that has not answered yet the time to do so.
    return id == state_.get_id() ||
           !(streams_.at(id).has_timed_out(now) || streams_.at(id).is_recovering());
  });
}

LogIndex Leader::get_counted_index(MemberId member_id) const {
  return member_id == state_.get_id() ? state_.log.get_synced_index()
                                      : streams_.at(member_id).get_counted_index();
}

void Leader::update_commit_index() {
  const LogIndex majority_index = find_majority_value(
      state_.log.get_configuration(), [this](MemberId id) { return get_counted_index(id); });
  // A majority does not protect an entry of an earlier term (Raft, section 5.4.2).
  if (majority_index >= no_op_index_ && get_confirmed_sequence() >= sequence_after_pause_) {
    state_.log.advance_commit_index(majority_index);
  }
}

void Leader::flush_messages(BrainTime now) {
  update_commit_index();
  advance_transfer(now);
  ++sequence_;
  const bool is_round_due = is_heartbeat_due_ || reads_.is_round_due();
  is_heartbeat_due_ = false;
  if (is_round_due) {
    reads_.start_round(sequence_, std::max(no_op_index_, state_.log.get_commit_index()));
  }
  for (auto& [member_id, stream] : streams_) {
    if (is_round_due) {
      stream.send_heartbeat(now, sequence_);
    }
    stream.send_entries(now, sequence_);
  }
}

std::optional<ReadResult> Leader::take_confirmed_reads() {
  if (!reads_.has_batches()) {
    return std::nullopt;
  }
  return reads_.take_confirmed_reads(get_confirmed_sequence(), state_.log.get_applied_index());
}

LogIndex Leader::limit_compaction_index(BrainTime now, LogIndex index) const {
  LogIndex needed_index = index;
  for (const auto& [member_id, stream] : streams_) {
    if (!stream.has_timed_out(now)) {
      needed_index = std::min(needed_index, stream.get_match_index());
    }
  }
  return std::max(needed_index, index - std::min(index, state_.options.max_retained_entry_count));
}

void Leader::fill_member_status(MemberStatus& status) const {
  const auto stream = streams_.find(status.id);
  if (stream == streams_.end()) {
    status.match_index = state_.log.get_synced_index();
    return;
  }
  status.match_index = stream->second.get_match_index();
  status.is_recovering = stream->second.is_recovering();
}

}  // namespace fleetbrain::raft

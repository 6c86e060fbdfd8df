#include "raft/member_state.h"

#include <utility>

#include "raft/incarnation_vector.h"
#include "support/common/check.h"

namespace fleetbrain::raft {

std::optional<Duration> decode_quorum_age(const Message& message) {
  if (message.quorum_age_ms() == 0) {
    return std::nullopt;
  }
  return static_cast<std::int64_t>(message.quorum_age_ms() - 1) * 1ms;
}

MemberState::MemberState(Options member_options, const StoredState& stored_state,
                         LogReader& log_reader, Random generator)
    : options(std::move(member_options)),
      log(options, stored_state, log_reader),
      timing(options),
      random(generator),
      hard_state_(stored_state.hard_state) {}

HardState& MemberState::edit_hard_state() {
  is_hard_state_unwritten_ = true;
  return hard_state_;
}

std::uint64_t MemberState::get_incarnation(MemberId member_id) const {
  return find_incarnation(hard_state_.incarnations(), member_id);
}

bool MemberState::learn_incarnation(MemberId member_id, std::uint64_t number) {
  const bool is_new = raise_incarnation(*hard_state_.mutable_incarnations(), member_id, number);
  is_hard_state_unwritten_ |= is_new;
  return is_new;
}

bool MemberState::is_unused_restore() const {
  const std::uint32_t generation = get_generation(get_term());
  // A complete recovery round records a vote, and only a later term clears it.
  return log.get_last_index() > 0 && get_generation(log.get_last_position().term) < generation &&
         get_term() == get_first_term(generation) && !get_hard_state().has_voted_for();
}

void MemberState::learn_quorum_start(const Message& message) {
  const std::uint32_t time_s = message.quorum_start_time_s();
  const BrainTime time = input_time - decode_quorum_age(message).value_or(0s);
  quorum_start_time = quorum_start_time_s ? std::min(quorum_start_time, time) : time;
  quorum_start_time_s = std::min(quorum_start_time_s.value_or(time_s), time_s);
}

std::optional<Duration> MemberState::get_quorum_age() const {
  return quorum_start_time_s ? std::optional(input_time - quorum_start_time) : std::nullopt;
}

Message MemberState::make_message(MemberId receiver_id) const {
  Message message;
  message.set_group_id(options.group_id);
  message.set_sender_id(get_id().value);
  message.set_receiver_id(receiver_id.value);
  message.set_term(get_term());
  *message.mutable_incarnations() = hard_state_.incarnations();
  message.set_is_recovering(is_recovering);
  *message.mutable_configuration() = log.get_configuration();
  message.set_has_leader(has_leader);
  if (quorum_start_time_s) {
    message.set_quorum_start_time_s(*quorum_start_time_s);
    message.set_quorum_age_ms(std::max<std::int64_t>((input_time - quorum_start_time) / 1ms, 0) +
                              1);
  }
  if (state_generation > get_generation(get_term())) {
    message.set_state_generation(state_generation);
  }
  if (is_unused_restore()) {
    encode_position(log.get_last_position(), *message.mutable_restored_position());
  }
  return message;
}

void MemberState::send_message(Message message) {
  if (is_synced(suspension_write_id_)) {
    messages_.push_back(std::move(message));
  }
}

void MemberState::send_message_after_sync(Message message) {
  // Requesters retry, so a stalled disk may lose replies.
  constexpr std::size_t kMaxDeferredCount = 256;
  const WriteId write_id = get_barrier_write_id();
  if (is_synced(write_id)) {
    send_message(std::move(message));
  } else if (deferred_messages_.size() < kMaxDeferredCount) {
    deferred_messages_.push_back({write_id, std::move(message)});
  }
}

bool MemberState::has_unwritten_changes() const {
  return is_hard_state_unwritten_ || log.has_unwritten_changes();
}

WriteId MemberState::get_barrier_write_id() const {
  return issued_write_id_ + (has_unwritten_changes() ? 1 : 0);
}

void MemberState::complete_writes(BrainTime now, WriteId write_id) {
  CHECK(write_id <= issued_write_id_);
  for (; synced_write_id_ < write_id; ++synced_write_id_) {
    timing.record_sync(now, now - write_issue_times_.front());
    delay_meter.record_sync(now, now - write_issue_times_.front());
    write_issue_times_.pop_front();
  }
  log.complete_writes(write_id);
  while (!deferred_messages_.empty() && is_synced(deferred_messages_.front().write_id)) {
    send_message(std::move(deferred_messages_.front().message));
    deferred_messages_.pop_front();
  }
}

std::optional<Duration> MemberState::get_successor_delay() const {
  if (!is_preferred_leader) {
    return std::nullopt;
  }
  // A disk that hangs completes no sync.
  return std::max(delay_meter.get_successor_delay(input_time),
                  write_issue_times_.empty() ? 0ns : input_time - write_issue_times_.front());
}

bool MemberState::has_output() const {
  return has_unwritten_changes() || !messages_.empty() || log.has_deliverable_entries();
}

void MemberState::drain_output(BrainTime now, Output& output) {
  if (has_unwritten_changes()) {
    Write& write = output.write.emplace();
    write.id = ++issued_write_id_;
    log.fill_write(write);
    if (std::exchange(is_hard_state_unwritten_, false) || write.snapshot) {
      write.hard_state = hard_state_;
    }
    write_issue_times_.push_back(now);
  }
  output.messages.swap(messages_);
  output.committed_entries = log.take_committed_entries();
  output.snapshot_source = std::exchange(snapshot_source, std::nullopt);
  output.slow_leader_transfer = std::exchange(slow_leader_transfer, std::nullopt);
  output.outlasted_generation = outlasted_generation;
}

}  // namespace fleetbrain::raft

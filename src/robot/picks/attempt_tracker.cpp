#include "robot/picks/attempt_tracker.h"

#include <algorithm>

namespace fleetbrain {
namespace {

using Stage = AttemptProgress::Stage;

constexpr std::size_t kMaxRecentOutcomeCount = 8;
constexpr std::size_t kMaxTaskIdBytes = 1024;
constexpr Duration kMaxPermitDuration = 24h;

proto::Outcome::Kind to_outcome_kind(Stage stage) {
  switch (stage) {
    case Stage::kPicked:
      return proto::Outcome::KIND_PICKED;
    case Stage::kFailed:
      return proto::Outcome::KIND_FAILED;
    case Stage::kPermitUnused:
      return proto::Outcome::KIND_PERMIT_UNUSED;
    default:
      return proto::Outcome::KIND_UNKNOWN;
  }
}

}  // namespace

void encode_attempt_key(const RobotTask& task, proto::AttemptKey& key) {
  key.set_task_id(task.id);
  key.set_attempt(task.attempt);
}

AttemptNumber AttemptTracker::restore_attempt(const proto::Assignment& assignment,
                                              const proto::JournalOwner& owner) {
  if (is_same_owner(owner, journal_.get_owner())) {
    accept_assignment(assignment);
  } else {
    open_attempt(assignment, owner);
  }
  if (has_attempt()) {
    is_restored_ = true;
    offer_.permit_expiry = RobotTime{};
  }
  return offer_.number;
}

void AttemptTracker::handle_owner_change() {
  recent_outcomes_.clear();
  ledger_position_ = journal_.get_known_position();
}

void AttemptTracker::read_progress() {
  const AttemptProgress progress = shared_.attempt_progress.load(std::memory_order_acquire);
  if (!has_attempt() || progress.number != offer_.number) {
    return;
  }
  if (progress.stage == Stage::kAbandoned) {
    clear_attempt();
  } else if (progress.stage != Stage::kPermitRequested) {
    finish_attempt(to_outcome_kind(progress.stage));
  } else if (!std::exchange(is_permit_requested_, true)) {
    proto::AttemptKey key;
    encode_attempt_key(offer_.task, key);
    journal_.add_permit_request(key, permit_number_, ledger_position_);
    ++revision_;
  }
}

bool AttemptTracker::is_open_attempt(const proto::AttemptKey& key) const {
  return has_attempt() && key.attempt() == offer_.task.attempt && key.task_id() == offer_.task.id;
}

void AttemptTracker::handle_sync_reply(const proto::SyncReply& reply, bool may_accept_assignment) {
  ledger_position_ = reply.position();
  has_waiting_task_ = reply.has_waiting_task();
  if (reply.has_assignment() && is_open_attempt(reply.assignment().key())) {
    if (reply.permit_duration_ns() > 0 && permit_request_time_ && !offer_.permit_expiry) {
      offer_.permit_expiry = *permit_request_time_ +
                             std::min(Duration{reply.permit_duration_ns()}, kMaxPermitDuration);
      publish_offer();
    }
    return;
  }
  withdraw_attempt();
  if (may_accept_assignment && reply.has_assignment() && !has_attempt()) {
    permit_number_ = reply.permit_number();
    accept_assignment(reply.assignment());
  }
}

void AttemptTracker::accept_assignment(const proto::Assignment& assignment) {
  const proto::AttemptKey& key = assignment.key();
  if (const auto outcome = find_outcome(recent_outcomes_, key); outcome != recent_outcomes_.end()) {
    revision_ += journal_.add_outcome(*outcome) ? 1 : 0;
    return;
  }
  if (key.task_id().size() > kMaxTaskIdBytes ||
      find_outcome(journal_.get_unsaved_outcomes(), key) != journal_.get_unsaved_outcomes().end()) {
    return;
  }
  open_attempt(assignment, journal_.get_owner());
}

void AttemptTracker::open_attempt(const proto::Assignment& assignment,
                                  const proto::JournalOwner& owner) {
  const proto::AttemptKey& key = assignment.key();
  owner_ = owner;
  ++newest_number_.value;
  offer_ = {newest_number_, std::nullopt, {key.task_id(), key.attempt(), assignment.payload()}};
  ++revision_;
  publish_offer();
}

void AttemptTracker::withdraw_attempt() {
  if (!has_attempt() || offer_.permit_expiry) {
    return;
  }
  if (permit_request_time_) {
    // The ledger may have committed `started`, and needs to learn that nothing was moved.
    finish_attempt(proto::Outcome::KIND_PERMIT_UNUSED);
  } else {
    clear_attempt();
  }
}

void AttemptTracker::finish_attempt(proto::Outcome::Kind kind) {
  if (recent_outcomes_.size() == kMaxRecentOutcomeCount) {
    recent_outcomes_.erase(recent_outcomes_.begin());
  }
  proto::Outcome& outcome = recent_outcomes_.emplace_back();
  encode_attempt_key(offer_.task, *outcome.mutable_key());
  outcome.set_kind(kind);
  shared_.outcome_details.fetch_value();
  if (const ReportedDetails& details = shared_.outcome_details.get_read_buffer();
      details.number == offer_.number && details.reason_size + details.result_size > 0) {
    outcome.mutable_details()->set_reason(details.reason.data(), details.reason_size);
    outcome.mutable_details()->set_result(details.result.data(), details.result_size);
  }
  if (has_foreign_owner()) {
    journal_.add_foreign_outcome(owner_, outcome);
    recent_outcomes_.pop_back();
  } else {
    journal_.add_outcome(outcome);
  }
  clear_attempt();
}

void AttemptTracker::clear_attempt() {
  offer_ = {};
  is_permit_requested_ = is_restored_ = false;
  permit_request_time_.reset();
  ++revision_;
  publish_offer();
}

void AttemptTracker::publish_offer() {
  shared_.offers.get_write_buffer() = offer_;
  shared_.offers.publish_value();
}

void AttemptTracker::fill_sync_request(RobotTime now, proto::SyncRequest& request) {
  *request.mutable_known_position() = ledger_position_;
  if (!has_attempt() || is_restored_ || has_foreign_owner()) {
    return;
  }
  encode_attempt_key(offer_.task, *request.mutable_current_attempt());
  request.set_requests_permit(is_waiting_for_permit());
  if (is_permit_requested_ && !permit_request_time_) {
    permit_request_time_ = now;
  }
}

void AttemptTracker::fill_chunk_request(const MotionSnapshot& snapshot,
                                        proto::ChunkRequest& request) const {
  if (!has_attempt()) {
    request.clear_task();
    return;
  }
  proto::TaskContext& task = *request.mutable_task();
  task.set_task_id(offer_.task.id);
  task.set_payload(offer_.task.payload);
  task.set_has_permit(offer_.permit_expiry.has_value());
  task.set_attempt(offer_.task.attempt);
  // The session learns of a task and of its permit before the tick does.
  PickState state = is_permit_requested_ ? PickState::kPermitRequested : PickState::kAssigned;
  if (offer_.permit_expiry) {
    state = snapshot.attempt == offer_.number ? std::max(snapshot.pick_state, PickState::kPermitted)
                                              : PickState::kPermitSpent;
  }
  task.set_pick_state(static_cast<std::uint32_t>(state));
}

}  // namespace fleetbrain

#include "robot/control/permit_gate.h"

#include <algorithm>
#include <utility>

#include "motion/tick_code.h"

namespace fleetbrain {
namespace {

using Stage = AttemptProgress::Stage;

Stage to_stage(PickOutcome outcome) {
  if (outcome == PickOutcome::kFailed) {
    return Stage::kFailed;
  }
  return outcome == PickOutcome::kPicked ? Stage::kPicked : Stage::kUnknown;
}

}  // namespace

PermitGate::PermitGate(const RobotOptions& options, SharedState& shared)
    : shared_(shared), grippers_(options) {
  for (const JointSpecification& joint : options.joints) {
    if (joint.type == JointType::kGripper) {
      stopping_time_ =
          std::max(stopping_time_,
                   from_seconds(joint.max_velocity / joint.max_acceleration) + options.tick_period);
    }
  }
}

void PermitGate::restart_grippers(const JointState& measured_state,
                                  MotionLimiter& limiter) noexcept {
  const bool has_command = std::exchange(has_restored_grips_, true);
  const GripSnapshot& snapshot = shared_.restored_grips;
  const bool can_hold_item = !has_command && grippers_.restore_grips(snapshot, measured_state);
  grippers_.restart_motion(measured_state, has_command, limiter);
  if (has_command) {
    return;
  }
  number_ = snapshot.attempt;
  if (number_ != AttemptNumber{} && (can_hold_item || snapshot.uses_tool)) {
    record_attempt(PickState::kInterrupted, snapshot.uses_tool);
  } else {
    end_attempt(Stage::kAbandoned);
    publish_grips();
  }
}

TICK_CODE void PermitGate::update_state(RobotTime now) noexcept {
  if (!has_restored_grips_) {
    return;
  }
  if (deferred_stage_ != Stage::kNone) {
    publish_outcome(/*may_defer=*/true);
  } else {
    fetch_offer();
  }
  if (state_ == PickState::kPermitRequested && recorded_number_ == number_) {
    activate_permit(now);
  }
  if (state_ == PickState::kPermitted && grippers_.has_started_grasp()) {
    record_attempt(PickState::kGrasping, /*uses_tool=*/false);
  }
  if (grippers_.has_unwritten_grip()) {
    publish_grips();
  }
  apply_expiry(now);
}

TICK_INLINE void PermitGate::fetch_offer() noexcept {
  if (!shared_.offers.fetch_value()) {
    return;
  }
  const AttemptOffer& offer = shared_.offers.get_read_buffer();
  if (offer.number != number_) {
    number_ = offer.number;
    state_ = number_ == AttemptNumber{} ? PickState::kIdle : PickState::kAssigned;
    grippers_.end_approach();
  }
  if (state_ == PickState::kPermitRequested && offer.permit_expiry) {
    closing_deadline_ = *offer.permit_expiry - stopping_time_;
    record_attempt(PickState::kPermitRequested, /*uses_tool=*/true);
  }
}

// use_permit cannot wait for the disk, so the journal has the attempt before its permit is usable.
void PermitGate::activate_permit(RobotTime now) noexcept {
  if (shared_.journaled_attempt.load(std::memory_order_acquire) == number_) {
    state_ = PickState::kPermitted;
    end_rule_ = ClosingRule::kNone;
    grippers_.start_permit();
  } else if (now >= closing_deadline_) {
    return_unused_permit();
  }
}

TICK_CODE void PermitGate::apply_expiry(RobotTime now) noexcept {
  if (!has_permit()) {
    return;
  }
  if (end_rule_ == ClosingRule::kNone) {
    const bool has_expired =
        now >= closing_deadline_ || shared_.is_boot_fenced.load(std::memory_order_relaxed);
    end_rule_ = has_expired ? ClosingRule::kPermitExpired : grippers_.get_release_rule();
  }
  if (end_rule_ == ClosingRule::kNone || grippers_.is_closing()) {
    return;
  }
  if (state_ == PickState::kGrasping) {
    state_ = PickState::kPermitSpent;
  } else {
    return_unused_permit();
  }
}

TICK_CODE void PermitGate::limit_closing(const Chunk* chunk, Duration chunk_offset,
                                         MotionLimiter& limiter) noexcept {
  shared_.closing_refusal.store(
      grippers_.limit_closing(get_closing_rule(chunk), chunk, chunk_offset, limiter),
      std::memory_order_relaxed);
}

TICK_INLINE ClosingRule PermitGate::get_closing_rule(const Chunk* chunk) const noexcept {
  if (state_ == PickState::kIdle) {
    return deferred_stage_ == Stage::kNone ? ClosingRule::kNoTask : ClosingRule::kOutcomeDeferred;
  }
  if (state_ == PickState::kInterrupted) {
    return ClosingRule::kInterrupted;
  }
  if (state_ == PickState::kPermitSpent || is_braking()) {
    return end_rule_;
  }
  return has_permit() && chunk != nullptr && chunk->header.permitted_attempt == number_
             ? ClosingRule::kNone
             : ClosingRule::kNoPermit;
}

void PermitGate::return_unused_permit() noexcept {
  if (deferred_stage_ != Stage::kNone) {
    publish_outcome(/*may_defer=*/false);
  } else if (state_ == PickState::kPermitRequested ||
             (state_ == PickState::kPermitted && !grippers_.is_closing())) {
    end_attempt(Stage::kPermitUnused);
  }
}

bool PermitGate::request_permit() noexcept {
  if (state_ != PickState::kAssigned) {
    return false;
  }
  state_ = PickState::kPermitRequested;
  publish_stage(Stage::kPermitRequested);
  return true;
}

bool PermitGate::use_permit(RobotTime now) noexcept {
  apply_expiry(now);
  if (state_ != PickState::kPermitted || is_braking()) {
    return false;
  }
  end_rule_ = ClosingRule::kToolUsed;
  record_attempt(PickState::kPermitSpent, /*uses_tool=*/true);
  return true;
}

bool PermitGate::report_outcome(PickOutcome outcome, const OutcomeDetails& details) noexcept {
  const bool is_failure = outcome == PickOutcome::kFailed;
  const bool has_started = state_ >= PickState::kPermitted;
  // A restarted controller has lost its state, so its routine kFailed must not requeue the task.
  if (state_ == PickState::kIdle || !details.is_valid() ||
      (is_failure ? state_ == PickState::kInterrupted : !has_started)) {
    return false;
  }
  publish_details(details);
  end_attempt(has_started ? to_stage(outcome) : Stage::kPermitUnused);
  return true;
}

bool PermitGate::settle_attempt(PickOutcome outcome, const OutcomeDetails& details) noexcept {
  if (state_ != PickState::kInterrupted || !details.is_valid()) {
    return false;
  }
  publish_details(details);
  end_attempt(to_stage(outcome));
  return true;
}

void PermitGate::end_attempt(Stage stage) noexcept {
  state_ = PickState::kIdle;
  if (stage == Stage::kFailed || stage == Stage::kUnknown) {
    deferred_stage_ = stage;
    publish_outcome(/*may_defer=*/true);
    return;
  }
  if (stage == Stage::kPicked) {
    grippers_.confirm_placement();
  }
  publish_stage(stage);
}

// The caller cannot know yet whether a closing in progress takes the item. Until the sensor shows
// that, the task must not run again, and a restart must find the attempt beside its grip.
void PermitGate::publish_outcome(bool may_defer) noexcept {
  const bool is_contact_pending = grippers_.is_contact_pending();
  if (grippers_.is_tightening() || (is_contact_pending && !may_defer)) {
    deferred_stage_ = Stage::kUnknown;
  }
  if (is_contact_pending && may_defer) {
    return;
  }
  if (deferred_stage_ == Stage::kFailed) {
    grippers_.cancel_grasps();
  }
  publish_grips();
  publish_stage(std::exchange(deferred_stage_, Stage::kNone));
}

void PermitGate::publish_details(const OutcomeDetails& details) noexcept {
  ReportedDetails& report = shared_.outcome_details.get_write_buffer();
  report.number = number_;
  report.reason_size = details.reason.copy(report.reason.data(), report.reason.size());
  report.result_size = details.result.copy(report.result.data(), report.result.size());
  shared_.outcome_details.publish_value();
}

void PermitGate::publish_stage(Stage stage) noexcept {
  shared_.attempt_progress.store({number_, stage}, std::memory_order_release);
  shared_.raise_event();
}

void PermitGate::record_attempt(PickState state, bool uses_tool) noexcept {
  state_ = state;
  recorded_number_ = number_;
  uses_tool_ = uses_tool;
  publish_grips();
}

void PermitGate::publish_grips() noexcept {
  GripSnapshot& snapshot = shared_.grips.get_write_buffer();
  snapshot.attempt = recorded_number_;
  snapshot.uses_tool = uses_tool_;
  grippers_.write_grips(snapshot);
  shared_.grips.publish_value();
  shared_.raise_event();
}

}  // namespace fleetbrain

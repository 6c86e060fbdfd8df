#include "robot/permit_gate.h"

#include <algorithm>

#include "common/tick_code.h"

namespace fleetbrain {
namespace {

using Stage = AttemptProgress::Stage;

// Shares of a gripper's range. A target this far below the command uses the permit; a smaller
// difference is rounding error, and the gripper holds.
constexpr double kClosingThreshold = 0.001;
// Closing and then opening by this much is one grasp. Smaller motions are a policy's noise.
constexpr double kReopeningThreshold = 0.05;

}  // namespace

PermitGate::PermitGate(const RobotOptions& options, SharedState& shared) : shared_(shared) {
  for (std::size_t index = 0; index < options.joints.size(); ++index) {
    if (const JointSpecification& joint = options.joints[index];
        joint.type == JointType::kGripper) {
      grippers_.push_back({index, joint.max_position - joint.min_position});
      stopping_time_ =
          std::max(stopping_time_,
                   from_seconds(joint.max_velocity / joint.max_acceleration) + options.tick_period);
    }
  }
}

TICK_CODE void PermitGate::update_state(RobotTime now, const JointState& command) noexcept {
  if (shared_.offers.fetch_value()) {
    accept_offer(shared_.offers.get_read_buffer());
  }
  apply_expiry(now);
  const auto is_closing = [&](const Gripper& gripper) {
    return command.velocities[gripper.joint] < 0;
  };
  if (state_ == PickState::kGrasping && is_braking_ &&
      std::ranges::none_of(grippers_, is_closing)) {
    state_ = PickState::kPermitSpent;
  }
}

void PermitGate::accept_offer(const AttemptOffer& offer) noexcept {
  if (offer.number != number_) {
    number_ = offer.number;
    state_ = number_ == AttemptNumber{} ? PickState::kIdle : PickState::kAssigned;
  }
  if (state_ == PickState::kPermitRequested && offer.permit_expiry) {
    state_ = PickState::kPermitted;
    is_braking_ = false;
    closing_deadline_ = *offer.permit_expiry - stopping_time_;
  }
}

TICK_CODE void PermitGate::apply_expiry(RobotTime now) noexcept {
  if ((state_ != PickState::kPermitted && state_ != PickState::kGrasping) ||
      (now < closing_deadline_ && !shared_.is_boot_fenced.load(std::memory_order_relaxed))) {
    return;
  }
  is_braking_ = true;
  return_unused_permit();
}

void PermitGate::return_unused_permit() noexcept {
  if (state_ == PickState::kPermitRequested || state_ == PickState::kPermitted) {
    state_ = PickState::kIdle;
    publish_stage(Stage::kPermitUnused);
  }
}

TICK_CODE bool PermitGate::authorize_closing(const ChunkHeader& chunk, const JointState& command,
                                             const JointTarget& target) noexcept {
  if (state_ == PickState::kGrasping && detect_reopening(command)) {
    is_braking_ = true;
  }
  if (chunk.permitted_attempt != number_) {
    return false;
  }
  const auto is_closing = [&](const Gripper& gripper) {
    return target.positions[gripper.joint] <
           command.positions[gripper.joint] - kClosingThreshold * gripper.range;
  };
  if (state_ == PickState::kPermitted && std::ranges::any_of(grippers_, is_closing)) {
    state_ = PickState::kGrasping;
    for (Gripper& gripper : grippers_) {
      gripper.widest_position = gripper.narrowest_position = command.positions[gripper.joint];
    }
  }
  return state_ == PickState::kGrasping && !is_braking_;
}

bool PermitGate::detect_reopening(const JointState& command) noexcept {
  bool has_reopened = false;
  for (Gripper& gripper : grippers_) {
    const double position = command.positions[gripper.joint];
    const double threshold = kReopeningThreshold * gripper.range;
    if (gripper.widest_position - gripper.narrowest_position >= threshold) {
      has_reopened |= position - gripper.narrowest_position >= threshold;
    } else if (position > gripper.widest_position) {
      gripper.widest_position = gripper.narrowest_position = position;
    }
    gripper.narrowest_position = std::min(gripper.narrowest_position, position);
  }
  return has_reopened;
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
  if (state_ != PickState::kPermitted) {
    return false;
  }
  state_ = PickState::kPermitSpent;
  return true;
}

bool PermitGate::report_outcome(PickOutcome outcome) noexcept {
  const bool has_permit = state_ >= PickState::kPermitted;
  if (state_ == PickState::kIdle || (!has_permit && outcome != PickOutcome::kFailed)) {
    return false;
  }
  state_ = PickState::kIdle;
  if (outcome == PickOutcome::kFailed) {
    publish_stage(has_permit ? Stage::kFailed : Stage::kPermitUnused);
  } else {
    publish_stage(outcome == PickOutcome::kPicked ? Stage::kPicked : Stage::kUnknown);
  }
  return true;
}

void PermitGate::publish_stage(Stage stage) noexcept {
  shared_.attempt_progress.store({number_, stage}, std::memory_order_release);
  shared_.raise_event();
}

}  // namespace fleetbrain

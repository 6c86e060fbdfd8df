#pragma once

#include "robot/control/gripper_set.h"
#include "robot/control/shared_state.h"

namespace fleetbrain {

// The tick half's state of the open attempt. A new grasp needs an unexpired permit, a chunk that
// was planned with it, and an attempt that has not yet moved and released an item.
class PermitGate {
 public:
  PermitGate(const RobotOptions& options, SharedState& shared);

  // See GripperSet::restart_motion. The first call takes over SharedState::restored_grips.
  void restart_grippers(const JointState& measured_state, MotionLimiter& limiter) noexcept;
  // Call it before update_state on each tick that has a command, with the newest valid positions.
  void observe_state(RobotTime now, const JointState& measured_state,
                     const JointState& command) noexcept {
    grippers_.observe_state(now, measured_state, command, is_permit_valid());
  }
  // Takes over the session's newest offer, and applies the permit's use and its end.
  void update_state(RobotTime now) noexcept;
  // Limits the grippers' motion toward the target of `limiter`, which is from `chunk`, or from the
  // fallback for nullptr.
  void limit_closing(const Chunk* chunk, Duration chunk_offset, MotionLimiter& limiter) noexcept;

  bool set_holding_signal(std::size_t joint_index, bool is_holding) noexcept {
    return grippers_.set_holding_signal(joint_index, is_holding);
  }
  bool request_permit() noexcept;
  bool use_permit(RobotTime now) noexcept;
  bool report_outcome(PickOutcome outcome, const OutcomeDetails& details = {}) noexcept;
  bool settle_attempt(PickOutcome outcome, const OutcomeDetails& details = {}) noexcept;
  // Ends the attempt if its permit has been requested and not used. A deferred outcome becomes
  // kUnknown, so that a shutdown does not lose it.
  void return_unused_permit() noexcept;

  [[nodiscard]] bool is_permit_valid() const noexcept {
    return has_permit() && end_rule_ == ClosingRule::kNone;
  }
  [[nodiscard]] bool may_close_gripper() const noexcept { return grippers_.may_close(); }
  [[nodiscard]] bool is_holding_item() const noexcept { return grippers_.is_holding(); }
  [[nodiscard]] PickState get_state() const noexcept { return state_; }
  [[nodiscard]] AttemptNumber get_attempt() const noexcept {
    return state_ == PickState::kIdle ? AttemptNumber{} : number_;
  }
  [[nodiscard]] const RobotTask* get_task() const noexcept {
    return state_ == PickState::kIdle ? nullptr : &shared_.offers.get_read_buffer().task;
  }
  [[gnu::always_inline]] void prefetch_buffers() const noexcept { grippers_.prefetch_buffers(); }

 private:
  [[nodiscard]] bool has_permit() const noexcept {
    return state_ == PickState::kPermitted || state_ == PickState::kGrasping;
  }
  [[nodiscard]] bool is_braking() const noexcept { return has_permit() && !is_permit_valid(); }
  void fetch_offer() noexcept;
  void activate_permit(RobotTime now) noexcept;
  void apply_expiry(RobotTime now) noexcept;
  void end_attempt(AttemptProgress::Stage stage) noexcept;
  void publish_outcome(bool may_defer) noexcept;
  void publish_details(const OutcomeDetails& details) noexcept;
  void publish_stage(AttemptProgress::Stage stage) noexcept;
  [[nodiscard]] ClosingRule get_closing_rule(const Chunk* chunk) const noexcept;
  void record_attempt(PickState state, bool uses_tool) noexcept;
  void publish_grips() noexcept;

  SharedState& shared_;
  GripperSet grippers_;
  PickState state_ = PickState::kIdle;
  bool has_restored_grips_ = false;
  // Why the permit has ended. The state does not show this until the grippers have stopped, because
  // they can still take the item while they brake.
  ClosingRule end_rule_ = ClosingRule::kNone;
  // The end of attempt number_, until the session has been told of it.
  AttemptProgress::Stage deferred_stage_ = AttemptProgress::Stage::kNone;
  bool uses_tool_ = false;  // For recorded_number_.
  AttemptNumber number_;
  AttemptNumber recorded_number_;  // Of the newest attempt that has received its permit.
  // The permit's expiry, less the time that a closing gripper needs to stop.
  RobotTime closing_deadline_;
  Duration stopping_time_{};
};

}  // namespace fleetbrain

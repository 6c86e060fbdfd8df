#pragma once

#include <vector>

#include "robot/shared_state.h"

namespace fleetbrain {

// The tick half's state of the open attempt. Decides when a gripper may close: once per permit,
// before the permit expires, and only by a chunk that was planned with that permit.
class PermitGate {
 public:
  PermitGate(const RobotOptions& options, SharedState& shared);

  // Takes over the session's newest offer, and applies the permit's expiry. `command` is that of
  // the previous tick.
  void update_state(RobotTime now, const JointState& command) noexcept;
  // Returns true if `chunk` may move the grippers from `command` toward `target` in the closing
  // direction. The first closing motion uses the permit.
  bool authorize_closing(const ChunkHeader& chunk, const JointState& command,
                         const JointTarget& target) noexcept;

  bool request_permit() noexcept;
  bool use_permit(RobotTime now) noexcept;
  bool report_outcome(PickOutcome outcome) noexcept;
  // Ends the attempt if its permit has been requested and not used.
  void return_unused_permit() noexcept;

  [[nodiscard]] bool is_braking() const noexcept {
    return state_ == PickState::kGrasping && is_braking_;
  }
  [[nodiscard]] PickState get_state() const noexcept { return state_; }
  [[nodiscard]] const RobotTask* get_task() const noexcept {
    return state_ == PickState::kIdle ? nullptr : &shared_.offers.get_read_buffer().task;
  }

 private:
  struct Gripper {
    std::size_t joint = 0;
    double range = 0;
    // Since the permit was used.
    double widest_position = 0;
    double narrowest_position = 0;
  };

  void accept_offer(const AttemptOffer& offer) noexcept;
  void apply_expiry(RobotTime now) noexcept;
  bool detect_reopening(const JointState& command) noexcept;
  void publish_stage(AttemptProgress::Stage stage) noexcept;

  SharedState& shared_;
  PickState state_ = PickState::kIdle;
  AttemptNumber number_;
  // The permit's expiry, less the time that a closing gripper needs to stop.
  RobotTime closing_deadline_;
  // The permit has ended during the grasp. The state stays kGrasping until the grippers have
  // stopped, because they can still take the item while they brake.
  bool is_braking_ = false;
  Duration stopping_time_{};
  std::vector<Gripper> grippers_;
};

}  // namespace fleetbrain

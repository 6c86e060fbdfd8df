#pragma once

#include <span>
#include <vector>

#include "common/prefetch.h"
#include "fleetbrain/robot_types.h"

namespace fleetbrain {

// Holds the commanded state, and moves it toward a target within every joint's position, velocity
// and acceleration limits. A target that respects the limits is followed without lag. Only the
// constructor allocates.
class MotionLimiter {
 public:
  // `joints` must outlive the limiter.
  explicit MotionLimiter(std::span<const JointSpecification> joints);

  // Velocities are clamped to their limits; positions are not, so that the command does not jump.
  void reset_command(const JointState& state) noexcept;
  [[nodiscard]] JointState get_command() const noexcept {
    return {get_block(kPositions), get_block(kVelocities)};
  }

  // The input of advance_command. Its values must be finite.
  JointTarget get_target() noexcept {
    return {get_block(kTargetPositions), get_block(kTargetVelocities)};
  }
  // Sets the target of the default fallback: every joint decelerates at its limit, then holds.
  void set_braking_target(Duration step) noexcept;
  // Sets the target of the gripper joints, and of joints whose target is not finite, as above.
  void sanitize_fallback_target(Duration step) noexcept;

  // Slows each closing gripper as if it had braked for `duration`, without moving it.
  void brake_grippers(Duration duration) noexcept;

  // Advances the command by `step` > 0. Unless `may_close_gripper`, a gripper never accelerates in
  // the closing direction, and brakes if it is closing. Returns true if the command has reached
  // the target.
  bool advance_command(Duration step, bool may_close_gripper) noexcept;

  [[gnu::always_inline]] void prefetch_buffers() const noexcept {
    prefetch_elements(values_);
    prefetch_elements(joints_);
  }

 private:
  enum Block { kPositions, kVelocities, kTargetPositions, kTargetVelocities, kBlockCount };

  std::span<double> get_block(Block block) noexcept {
    return {&values_[block * joints_.size()], joints_.size()};
  }
  [[nodiscard]] std::span<const double> get_block(Block block) const noexcept {
    return {&values_[block * joints_.size()], joints_.size()};
  }
  void brake_joint(std::size_t joint, double step) noexcept;

  std::span<const JointSpecification> joints_;
  std::vector<double> values_;  // One allocation, so that a tick touches few cache lines.
};

}  // namespace fleetbrain

#pragma once

#include <span>
#include <vector>

#include "fleetbrain/robot_types.h"
#include "support/common/prefetch.h"

namespace fleetbrain {

struct Chunk;

// Holds the commanded state, and moves it toward a target within every joint's position, velocity,
// acceleration and jerk limits. A target that respects the limits is followed without lag. Only the
// constructor allocates.
class MotionLimiter {
 public:
  // `joints` must outlive the limiter.
  explicit MotionLimiter(std::span<const JointSpecification> joints);

  // Velocities are clamped to their limits; positions are not, so that the command does not jump.
  void reset_command(const JointState& state) noexcept;
  void reset_joint(std::size_t joint, double position, double velocity,
                   double acceleration = 0) noexcept;
  [[nodiscard]] JointState get_command() const noexcept {
    return {get_block(kPositions), get_block(kVelocities)};
  }
  [[nodiscard]] bool has_jerk_limit() const noexcept { return has_jerk_limit_; }
  // Of the newest step. Empty unless has_jerk_limit().
  [[nodiscard]] std::span<const double> get_accelerations() const noexcept {
    return has_jerk_limit_ ? get_block(kAccelerations) : std::span<const double>{};
  }
  // True if a joint other than a gripper needs more than `step` to stop.
  [[nodiscard]] bool is_arm_moving(Duration step) const noexcept;

  // The input of advance_command. Its values must be finite.
  JointTarget get_target() noexcept {
    return {get_block(kTargetPositions), get_block(kTargetVelocities)};
  }
  // Sets the target of the default fallback: the arm's joints keep the ratios of their velocities
  // and stop together, as soon as their limits allow. Each gripper stops at its own limit.
  void set_braking_target(Duration step) noexcept;
  // Sets the target of the gripper joints, and of joints whose target is not finite, as above.
  void sanitize_fallback_target(Duration step) noexcept;

  // Slows each closing gripper as if it had braked for `duration`, without moving it.
  void brake_grippers(Duration duration) noexcept;

  // From now on the joint, if it is a gripper, brakes so as to stop at `width`, or at once if it is
  // narrower. The limit never opens it.
  void set_closing_limit(std::size_t joint, double width) noexcept {
    get_block(kClosingLimits)[joint] = width;
  }

  // For a gripper that holds an item, whose target is from `chunk`. A plan that was made without
  // knowledge of the previous one can start wider than the command. The target is limited to the
  // end of a closing that follows `offset` before any opening and, unless it is opening, to the
  // plan's final width.
  void ignore_unplanned_opening(std::size_t joint, const Chunk& chunk, Duration offset) noexcept;

  // Advances the command by `step` > 0. Returns true if the command has reached the target.
  bool advance_command(Duration step) noexcept;

  [[gnu::always_inline]] void prefetch_buffers() const noexcept {
    prefetch_elements(values_);
    prefetch_elements(joints_);
  }

 private:
  enum Block {
    kPositions,
    kVelocities,
    kTargetPositions,
    kTargetVelocities,
    kClosingLimits,
    // Only with a jerk limit.
    kAccelerations,
    kPreviousTargetVelocities,
    kBlockCount,
  };

  std::span<double> get_block(Block block) noexcept {
    return {&values_[block * joints_.size()], joints_.size()};
  }
  [[nodiscard]] std::span<const double> get_block(Block block) const noexcept {
    return {&values_[block * joints_.size()], joints_.size()};
  }
  // The fraction of its velocity, at most 1, that every joint of the arm can lose in one step.
  [[nodiscard]] double get_braking_fraction(double step) const noexcept;
  void brake_joint(std::size_t joint, double step, double fraction) noexcept;
  // Returns the velocity after the step, which is `unlimited_velocity` without max_jerk.
  double apply_jerk_limit(std::size_t index, double unlimited_velocity, double step) noexcept;

  std::span<const JointSpecification> joints_;
  bool has_jerk_limit_;
  std::vector<double> values_;  // One allocation, so that a tick touches few cache lines.
};

}  // namespace fleetbrain

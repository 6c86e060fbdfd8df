#pragma once

#include <vector>

#include "fleetbrain/robot_types.h"
#include "robot/control/echo_detector.h"
#include "robot/control/grip_monitor.h"
#include "robot/control/motion_limiter.h"
#include "robot/control/presumed_grip.h"

namespace fleetbrain {

// How far a gripper without an item may close. One that holds an item may always close.
enum class ClosingPermission : std::uint8_t { kNone, kNarrowing, kGrasp };

// The grippers of one robot: applies a ClosingPermission to their commands, and tracks what they
// have done since the newest permit.
class GripperSet {
 public:
  // `options` must outlive the set.
  explicit GripperSet(const RobotOptions& options);

  // `command` is that of the previous tick.
  void observe_state(RobotTime now, const JointState& measured_state,
                     const JointState& command) noexcept;
  // Sets the closing limits of `limiter`, whose target is from `chunk`, or from the fallback for
  // nullptr. The fallback has ClosingPermission::kNone.
  void limit_closing(ClosingPermission permission, const Chunk* chunk,
                     MotionLimiter& limiter) noexcept;
  // Restores the gripping force after `limiter` has been reset to the measured state.
  void keep_grips(MotionLimiter& limiter) const noexcept;

  void end_approach() noexcept;
  void start_permit() noexcept;
  // Whatever the fingers touch is not a held item, so they may not tighten on it.
  void cancel_grasps() noexcept;

  // Takes over the grips of an earlier boot. Returns true if a gripper can hold an item of
  // `snapshot.attempt`.
  bool restore_grips(const GripSnapshot& snapshot, const JointState& measured_state) noexcept;
  void write_grips(GripSnapshot& snapshot) noexcept;
  [[nodiscard]] bool has_unwritten_grip() const noexcept { return has_unwritten_grip_; }

  // Since start_permit, a gripper has closed far enough to take an item.
  [[nodiscard]] bool has_started_grasp() const noexcept { return has_started_grasp_; }
  // Since start_permit, an item has moved with the arm and then left a gripper.
  [[nodiscard]] bool has_released_moved_item() const noexcept { return has_released_moved_item_; }
  // A gripper is still closing, in its command or in its lagging fingers.
  [[nodiscard]] bool is_closing() const noexcept { return is_closing_; }
  // The same, including a tightening grip and the end of the lag, which can still reach an item.
  [[nodiscard]] bool is_settling(RobotTime now) const noexcept;
  // The newest tick has increased the force on a held item.
  [[nodiscard]] bool is_tightening() const noexcept { return is_tightening_; }
  // The newest limit_closing has allowed a gripper to close.
  [[nodiscard]] bool may_close() const noexcept { return may_close_; }
  [[nodiscard]] bool is_holding() const noexcept { return is_holding_; }

  [[gnu::always_inline]] void prefetch_buffers() const noexcept { prefetch_elements(grippers_); }

 private:
  struct Gripper {
    std::size_t joint = 0;
    double range = 0;
    double min_approach_width = 0;
    GripMonitor monitor;
    double open_width = 0;  // The widest measurement since start_permit.
    PlanSequence scanned_sequence;
    double planned_width = 0;  // The narrowest of the chunk with scanned_sequence.
    EchoDetector echo_detector;
    PresumedGrip presumed_grip;  // Only while the measured width is not trusted.
  };

  double get_closing_limit(Gripper& gripper, ClosingPermission permission, const Chunk& chunk,
                           double commanded_width) const noexcept;
  void supervise_grip(const Gripper& gripper, MotionLimiter& limiter) noexcept;
  void track_held_item(const JointState& measured_state) noexcept;
  void track_presumed_grips(const JointState& measured_state, const JointState& command) noexcept;
  [[nodiscard]] bool has_arm_moved(const JointState& measured_state,
                                   std::span<const double> start_positions) const noexcept;
  [[nodiscard]] bool is_width_trusted(const Gripper& gripper) const noexcept {
    return may_trust_widths_ && gripper.echo_detector.has_sensor();
  }

  std::span<const JointSpecification> joints_;
  std::vector<Gripper> grippers_;
  std::vector<double> contact_positions_;  // Of every joint, valid if has_contact_.
  std::vector<double> closing_positions_;  // Of every joint, valid if has_presumed_grip_.
  Duration tick_period_;
  bool may_trust_widths_;
  bool may_presume_grips_ = false;  // From start_permit until cancel_grasps.
  bool has_presumed_grip_ = false;
  bool has_moved_presumed_item_ = false;
  bool has_contact_ = false;
  bool has_moved_item_ = false;
  bool has_released_moved_item_ = false;
  bool has_started_grasp_ = false;
  bool is_closing_ = false;
  bool is_tightening_ = false;
  bool may_close_ = false;
  bool is_holding_ = false;
  bool has_unwritten_grip_ = false;
};

}  // namespace fleetbrain

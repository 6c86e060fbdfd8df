#pragma once

#include <vector>

#include "fleetbrain/robot_types.h"
#include "robot/control/closing_refusal.h"
#include "robot/control/grip_monitor.h"
#include "robot/control/motion_limiter.h"

namespace fleetbrain {

// The grippers of one robot: applies a ClosingRule to their commands, and tracks what they have
// done since the newest permit.
class GripperSet {
 public:
  // `options` must outlive the set.
  explicit GripperSet(const RobotOptions& options);

  // Returns false unless the joint declares GripSensorType::kHoldingSignal.
  bool set_holding_signal(std::size_t joint_index, bool is_holding) noexcept;
  // `command` is that of the previous tick.
  void observe_state(RobotTime now, const JointState& measured_state, const JointState& command,
                     bool is_permit_valid) noexcept;
  // Sets the closing limits of `limiter`, whose target is from `chunk`, or from the fallback for
  // nullptr. The fallback starts no closing, whatever `rule` is.
  ClosingRefusal limit_closing(ClosingRule rule, const Chunk* chunk, Duration chunk_offset,
                               MotionLimiter& limiter) noexcept;
  // Resets each gripper of `limiter` to the measured state, unless that could weaken a grip or the
  // width is no evidence. `has_command` is false in a boot's first tick.
  void restart_motion(const JointState& measured_state, bool has_command,
                      MotionLimiter& limiter) noexcept;

  void start_permit() noexcept;
  // Each calls its namesake in GripMonitor.
  void end_approach() noexcept;
  void cancel_grasps() noexcept;
  void confirm_placement() noexcept;

  // Takes over the grips of an earlier boot. Returns true if a gripper can hold an item of
  // `snapshot.attempt`.
  bool restore_grips(const GripSnapshot& snapshot, const JointState& measured_state) noexcept;
  void write_grips(GripSnapshot& snapshot) noexcept;
  [[nodiscard]] bool has_unwritten_grip() const noexcept { return has_unwritten_grip_; }

  // Since start_permit, a gripper can have taken an item.
  [[nodiscard]] bool has_started_grasp() const noexcept { return has_started_grasp_; }
  // kNone unless, since start_permit, an item can have moved with the arm and then left a gripper.
  [[nodiscard]] ClosingRule get_release_rule() const noexcept { return release_rule_; }
  // A command or lagging fingers can still take an item.
  [[nodiscard]] bool is_closing() const noexcept { return is_closing_ || is_tightening(); }
  // In the newest tick, the fingers have reached an item or can have increased the force on one.
  [[nodiscard]] bool is_tightening() const noexcept {
    return is_tightening_ || is_command_tightening_;
  }
  // It is not yet known whether the newest closing has reached an item.
  [[nodiscard]] bool is_contact_pending() const noexcept;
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
    // Of every joint, at the start of the grasp, or of the permit's first grasp with a contact.
    std::vector<double> start_positions;
    bool has_start_positions = false;
    bool has_touched_item = false;  // Since start_permit.
    bool has_moved = false;         // From start_positions, during a grasp.
    PlanSequence scanned_sequence;
    double planned_width = 0;  // The narrowest of the chunk with scanned_sequence.
  };

  struct ClosingLimit {
    double width = 0;
    ClosingRule rule = ClosingRule::kNone;  // Which forbids a narrower command.
  };

  static void scan_chunk(Gripper& gripper, const Chunk& chunk) noexcept;
  void select_gripper(ClosingRule rule, const JointState& command) noexcept;
  [[nodiscard]] bool is_excluded(const Gripper& gripper, const JointState& command) const noexcept;
  [[nodiscard]] bool is_handover_refused(const Gripper& gripper, ClosingRule rule,
                                         const JointState& command) const noexcept;
  static ClosingLimit apply_rule(Gripper& gripper, ClosingRule rule,
                                 double commanded_width) noexcept;
  bool is_next_command_narrower(const Gripper& gripper, double limit,
                                MotionLimiter& limiter) const noexcept;
  void supervise_grip(const Gripper& gripper, MotionLimiter& limiter) const noexcept;
  void track_arm_motion(Gripper& gripper, const JointState& measured_state) const noexcept;

  std::span<const JointSpecification> joints_;
  std::vector<Gripper> grippers_;
  bool is_permit_exclusive_ = false;  // Only one of several grippers may use a permit at a time.
  std::size_t selected_index_ = 0;    // In grippers_, of the one that may start to use it.
  RobotTime next_record_time_;
  ClosingRule release_rule_ = ClosingRule::kNone;
  bool has_started_grasp_ = false;
  bool is_closing_ = false;
  bool is_tightening_ = false;
  // Of the newest command, which no monitor has observed: without a contact, and with one.
  bool is_command_closing_ = false;
  bool is_command_tightening_ = false;
  bool may_close_ = false;
  bool is_holding_ = false;
  bool has_unwritten_grip_ = false;
};

}  // namespace fleetbrain

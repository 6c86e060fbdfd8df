#pragma once

#include <optional>

#include "fleetbrain/motion.h"
#include "robot/control/grip_snapshot.h"

namespace fleetbrain {

// Infers from one gripper's measured and commanded widths whether it holds an item: an item stalls
// the fingers above their command. journal/permit_gate.md derives the thresholds.
class GripMonitor {
 public:
  explicit GripMonitor(const JointSpecification& joint)
      : max_width_(joint.max_position), range_(joint.max_position - joint.min_position) {}

  // Returns true if a held item has left the fingers since the previous call.
  bool update_widths(RobotTime now, double measured_width, double commanded_width) noexcept;

  // Marks the current closing motion as permitted, so that a contact becomes a grip.
  void allow_grasp() noexcept;
  // Marks it as part of the approach, so that a contact sets the clearance width. Returns the
  // narrowest command that applies no gripping force, or infinity while a grasp is still ending.
  double allow_narrowing() noexcept;
  void end_approach() noexcept;
  // Forgets the grip, and lets no further contact become one.
  void cancel_grasp() noexcept {
    mode_ = ClosingMode::kNone;
    grip_.reset();
    contact_.reset();
  }

  // Takes over the grip of an earlier boot, if the fingers are still at the item's width.
  void restore_grip(const Grip& grip, double measured_width) noexcept;
  // The command from which motion restarts without a loss of gripping force.
  [[nodiscard]] double get_restart_width(double measured_width) const noexcept;

  [[nodiscard]] const std::optional<Grip>& get_grip() const noexcept { return grip_; }
  // The grip, or else a contact that is too recent to count as one.
  [[nodiscard]] const std::optional<Grip>& get_restorable_grip() const noexcept {
    return grip_ ? grip_ : contact_;
  }
  // The width that clears an obstacle which the fingers have touched on the approach.
  [[nodiscard]] std::optional<double> get_clearance_width() const noexcept {
    return clearance_width_;
  }
  // The measured width exceeds the command, because of an item or of servo lag.
  [[nodiscard]] bool is_pressing() const noexcept { return progress_time_.has_value(); }
  [[nodiscard]] bool is_stalled() const noexcept { return is_stalled_; }
  // The fingers still approach a narrower command, however slowly.
  [[nodiscard]] bool is_settling(RobotTime now) const noexcept {
    return !is_stalled_ && now < settled_time_;
  }

 private:
  enum class ClosingMode : std::uint8_t { kNone, kApproach, kGrasp };

  void detect_stall(RobotTime now) noexcept;
  void detect_early_contact(RobotTime now) noexcept;
  void track_settling(RobotTime now, bool has_command_changed) noexcept;
  void handle_contact() noexcept;
  void update_grip(std::optional<Grip>& grip) const noexcept;
  void detect_release(RobotTime now) noexcept;
  [[nodiscard]] bool can_be_on_item(double measured_width) const noexcept;

  double max_width_;
  double range_;
  double measured_width_ = 0;
  double commanded_width_ = max_width_;
  ClosingMode mode_ = ClosingMode::kNone;
  bool is_stalled_ = false;
  // The width and the time at which pressing fingers last advanced.
  double progress_width_ = 0;
  std::optional<RobotTime> progress_time_;
  std::optional<RobotTime> unloaded_time_;  // Since when the fingers have applied no force.
  bool was_unloaded_ = false;               // Since the newest stall.
  double unloaded_width_ = 0;               // At which they first were.
  double settling_width_ = 0;               // The narrowest measurement under the current command.
  RobotTime settled_time_;
  std::optional<Grip> grip_;
  std::optional<Grip> contact_;
  std::optional<double> clearance_width_;
};

}  // namespace fleetbrain

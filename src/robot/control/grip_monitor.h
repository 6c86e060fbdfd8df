#pragma once

#include <optional>

#include "robot/control/contact_detector.h"
#include "robot/control/grip_history.h"
#include "robot/control/grip_snapshot.h"

namespace fleetbrain {

// Tracks whether one gripper can hold an item. Every permitted closing starts a grasp, which counts
// as an item unless a declared sensor proves that the fingers are empty.
class GripMonitor {
 public:
  GripMonitor(const JointSpecification& joint, Duration tick_period);

  void set_holding_signal(bool is_holding) noexcept { detector_.set_holding_signal(is_holding); }
  // Returns true if an item can have left the fingers since the previous call.
  bool update_widths(double measured_width, double commanded_width, bool is_permit_valid) noexcept;

  void start_permit() noexcept;
  // Marks the current closing motion as permitted, so that it starts a grasp.
  void allow_grasp() noexcept;
  // Undoes allow_grasp if a sensor shows the fingers empty, so that a later contact starts no
  // grasp.
  void revoke_grasp() noexcept;
  // Marks the closing as part of the approach, so that a contact sets the clearance width. Returns
  // the narrowest command that applies no gripping force. Requires !has_grasp().
  double allow_narrowing() noexcept;
  // The closing mode stays, because lagging fingers can still touch something.
  void end_approach() noexcept { clearance_width_.reset(); }
  // The integrator states that the fingers have taken nothing.
  void cancel_grasp() noexcept;
  // The integrator states that the item is placed, so a partial opening releases it too.
  void confirm_placement() noexcept;

  // Takes over the state of an earlier boot. Returns true if the fingers can hold an item.
  bool restore_grasp(const GripSnapshot::Gripper& record, bool is_attempt_open, bool is_stale,
                     double measured_width) noexcept;
  // Returns the command from which motion restarts, or std::nullopt for the measured state.
  // `previous_command` is std::nullopt in a boot's first tick.
  [[nodiscard]] std::optional<double> get_restart_command(
      double measured_width, std::optional<double> previous_command) const noexcept;
  // Returns true if the result of get_record has changed.
  bool update_record() noexcept;
  // Takes the command from which motion has restarted.
  void set_command(double commanded_width) noexcept { commanded_width_ = commanded_width; }
  [[nodiscard]] GripSnapshot::Gripper get_record() const noexcept {
    // A driver that passes 0 for open fingers must not look like an echo to is_unrecorded_closing.
    return {open_measurement_, recorded_grip_, recorded_command_,
            has_initial_placeholder_ || is_open_placeholder(measured_width_, commanded_width_)};
  }

  // The sensor is declared, and can prove that the fingers are empty.
  [[nodiscard]] bool has_sensor() const noexcept {
    return detector_.get_sensor_type() == GripSensorType::kWidth ||
           detector_.get_sensor_type() == GripSensorType::kHoldingSignal;
  }
  // Only a measured width bounds the force of fingers that narrow onto an item.
  [[nodiscard]] bool may_narrow() const noexcept { return has_sensor() && has_measured_width_; }
  [[nodiscard]] bool has_grasp() const noexcept { return grasp_.has_value(); }
  // The same, unless the fingers have reopened since.
  [[nodiscard]] bool is_holding() const noexcept { return grasp_ && !grasp_->is_reopened; }
  [[nodiscard]] bool has_touched_item() const noexcept { return grasp_ && grasp_->contact_width; }
  // Since start_permit, the fingers can have taken an item.
  [[nodiscard]] bool has_used_permit() const noexcept { return has_used_permit_; }
  // They can hold an item of this permit now, or a stroke under it is not yet known to be empty.
  [[nodiscard]] bool is_using_permit() const noexcept;
  // The same, or a declared sensor has not shown them empty since their last closing of any length.
  [[nodiscard]] bool may_hold_item() const noexcept {
    return is_using_permit() || (has_sensor() && (contact_command_ || !detector_.is_known_empty()));
  }
  [[nodiscard]] double get_stroke_start() const noexcept { return detector_.get_stroke_start(); }
  [[nodiscard]] bool is_settling() const noexcept { return detector_.is_settling(); }
  // The fingers can have reached an item that the measurement does not show yet.
  [[nodiscard]] bool is_contact_pending() const noexcept;
  // Without a sensor: the fingers are following a command that is the narrowest of their grasp.
  [[nodiscard]] bool is_presumed_tightening() const noexcept {
    return !has_sensor() && is_holding() && grasp_->remaining_tightening_time > 0ns;
  }
  // The narrowest command that needs no permit, because it can only act on the held item.
  [[nodiscard]] double get_holding_limit() const noexcept;
  // The width that clears an obstacle which the fingers have touched on the approach.
  [[nodiscard]] std::optional<double> get_clearance_width() const noexcept {
    return clearance_width_;
  }

 private:
  enum class ClosingMode : std::uint8_t { kNone, kApproach, kGrasp };

  struct Grasp {
    double min_command = 0;
    double min_measurement = 0;
    // The fingers have opened partly. A wider item can still be between them.
    bool is_reopened = false;
    std::optional<double> contact_width = std::nullopt;  // Measured at the first contact.
    bool was_slowed = false;  // An item that creeps too fast for a contact can have been held.
    Duration unloaded_duration{};
    double tightening_travel = 0;  // Of min_command, since remaining_tightening_time was set.
    Duration remaining_tightening_time{};
  };

  [[nodiscard]] bool is_grasp_starting() const noexcept;
  void update_contact_command() noexcept;
  void update_min_command(Grasp& grasp) const noexcept;
  bool detect_slip(Grasp& grasp, double tolerance) const noexcept;
  // One for each kind of sensor. Each returns the result of update_widths, and can end `grasp`.
  bool detect_release_by_command(Grasp& grasp) noexcept;
  bool detect_release_by_width(Grasp& grasp) noexcept;
  bool detect_release_by_signal(const Grasp& grasp) noexcept;
  [[nodiscard]] bool has_grip() const noexcept;
  [[nodiscard]] std::optional<Grip> get_grip() const noexcept;
  [[nodiscard]] bool has_width_changed(double measured_width) const noexcept;
  [[nodiscard]] bool is_placeholder(double measured_width) const noexcept;
  [[nodiscard]] bool is_open_placeholder(double measured_width,
                                         double commanded_width) const noexcept;
  [[nodiscard]] bool is_unrecorded_closing(const GripSnapshot::Gripper& record,
                                           double measured_width) const noexcept;
  [[nodiscard]] bool can_width_show_release() const noexcept;
  [[nodiscard]] bool was_forced_open(const Grip& grip, double measured_width) const noexcept;

  ContactDetector detector_;
  GripHistory history_;
  double min_width_;
  double max_width_;
  double min_travel_;
  double max_deviation_;
  Duration tick_period_;
  // As declared. Both are false for GripSensorType::kUndeclared.
  bool has_measured_width_;
  bool has_unmeasured_width_;
  ClosingMode mode_ = ClosingMode::kNone;
  // Positive while a contact can result from a permitted closing, and so starts a grasp.
  Duration remaining_grasp_time_{};
  std::optional<double> first_measurement_;
  bool has_initial_placeholder_ = false;  // This boot's first width was 0, and was no command.
  bool has_width_changed_ = false;
  bool is_contact_permitted_ = false;  // A contact during the grasp is known to be permitted.
  bool may_tighten_ = false;           // The same, unless a restart has found the attempt ended.
  bool has_used_permit_ = false;
  bool is_placement_confirmed_ = false;
  double measured_width_ = 0;
  double commanded_width_ = 0;
  double open_command_ = 0;         // From which the grasp started.
  double permit_open_command_ = 0;  // The widest since start_permit.
  double permit_min_command_ = 0;   // The narrowest since then.
  double open_measurement_ = 0;     // The widest since the start_permit before the grasp.
  // The narrowest since a contact under this permit, until the fingers have opened and show none.
  std::optional<double> contact_command_;
  std::optional<Grasp> grasp_;
  bool had_grip_ = false;  // The result of has_grip in the previous tick.
  std::optional<double> recorded_command_;
  std::optional<Grip> recorded_grip_;
  std::optional<double> clearance_width_;
};

}  // namespace fleetbrain

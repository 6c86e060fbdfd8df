#include "robot/control/grip_monitor.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "motion/tick_code.h"

namespace fleetbrain {
namespace {

constexpr double kUnlimitedWidth = std::numeric_limits<double>::infinity();
// A negligible difference of commands, as a fraction of the smallest gripping travel.
constexpr double kCommandTolerance = 0.05;

}  // namespace

GripMonitor::GripMonitor(const JointSpecification& joint, Duration tick_period)
    : detector_(joint, tick_period),
      history_(joint, tick_period),
      min_width_(joint.min_position),
      max_width_(joint.max_position),
      min_travel_(kMinGripTravel * (joint.max_position - joint.min_position)),
      max_deviation_(kMaxWidthDeviation * (joint.max_position - joint.min_position)),
      tick_period_(tick_period),
      has_measured_width_(joint.grip_sensor.type == GripSensorType::kWidth ||
                          joint.grip_sensor.resolution > 0),
      has_unmeasured_width_(!has_measured_width_ &&
                            joint.grip_sensor.type != GripSensorType::kUndeclared) {}

TICK_CODE bool GripMonitor::update_widths(double measured_width, double commanded_width,
                                          bool is_permit_valid) noexcept {
  had_grip_ = has_grip();
  detector_.update_widths(measured_width, commanded_width);
  history_.update_widths(measured_width, commanded_width, had_grip_, detector_);
  first_measurement_ = first_measurement_.value_or(measured_width);
  has_width_changed_ = has_width_changed(measured_width);
  if (remaining_grasp_time_ > 0ns) {
    // The timeout lets a grasp continue after a glitch of its sensor.
    remaining_grasp_time_ = is_permit_valid || grasp_ || detector_.is_closing()
                                ? kFingerResponseTime
                                : remaining_grasp_time_ - tick_period_;
  }
  measured_width_ = measured_width;
  commanded_width_ = commanded_width;
  open_measurement_ = std::max(open_measurement_, measured_width);
  permit_open_command_ = std::max(permit_open_command_, commanded_width);
  permit_min_command_ = std::min(permit_min_command_, commanded_width);
  has_used_permit_ |=
      (has_sensor() && detector_.has_contact()) ||
      commanded_width < permit_open_command_ - (has_sensor() ? max_deviation_ : min_travel_);
  update_contact_command();
  const GripSensorType sensor_type = detector_.get_sensor_type();
  if (mode_ != ClosingMode::kGrasp || remaining_grasp_time_ <= 0ns) {
    open_command_ = commanded_width;
    if (mode_ == ClosingMode::kApproach && detector_.has_contact() && !clearance_width_) {
      clearance_width_ = sensor_type == GripSensorType::kWidth
                             ? measured_width + detector_.get_resolution() + min_travel_
                             : max_width_;
    }
    return false;
  }
  if (!grasp_) {
    open_command_ = std::max(open_command_, commanded_width);
    if (!is_grasp_starting()) {
      return false;
    }
    grasp_ = Grasp{open_command_, measured_width};
    has_used_permit_ |= !has_sensor();
  }
  Grasp& grasp = *grasp_;
  grasp.is_reopened &= commanded_width >= grasp.min_command;
  update_min_command(grasp);
  // A measurement that predates an opening can be narrower than the item.
  grasp.min_measurement = detector_.is_opening() && !grasp.contact_width
                              ? measured_width
                              : std::min(grasp.min_measurement, measured_width);
  if (detector_.has_contact() && !grasp.contact_width) {
    grasp.contact_width = measured_width;
  }
  if (sensor_type == GripSensorType::kWidth) {
    return detect_release_by_width(grasp);
  }
  return has_sensor() ? detect_release_by_signal(grasp) : detect_release_by_command(grasp);
}

TICK_INLINE bool GripMonitor::is_grasp_starting() const noexcept {
  if (detector_.get_sensor_type() == GripSensorType::kWidth) {
    return detector_.is_pressing();
  }
  return has_sensor() ? detector_.has_contact() || detector_.is_settling()
                      : commanded_width_ < open_command_ - min_travel_;
}

// A contact that ends without an opening can be a sensor's dropout.
TICK_INLINE void GripMonitor::update_contact_command() noexcept {
  if (!contact_command_) {
    if (detector_.has_contact() && commanded_width_ < permit_open_command_ - min_travel_) {
      contact_command_ = commanded_width_;
    }
  } else if (!detector_.has_contact() && commanded_width_ > *contact_command_ + min_travel_) {
    contact_command_.reset();
  } else {
    contact_command_ = std::min(*contact_command_, commanded_width_);
  }
}

TICK_INLINE void GripMonitor::update_min_command(Grasp& grasp) const noexcept {
  grasp.tightening_travel += std::max(grasp.min_command - commanded_width_, 0.0);
  grasp.min_command = std::min(grasp.min_command, commanded_width_);
  grasp.remaining_tightening_time -= tick_period_;
  if (grasp.tightening_travel > kCommandTolerance * min_travel_) {
    grasp.tightening_travel = 0;
    grasp.remaining_tightening_time = kFingerResponseTime;
  }
}

bool GripMonitor::is_using_permit() const noexcept {
  // With a holding signal, any noise of the command continues a grasp without a contact.
  const bool can_hold_item = detector_.get_sensor_type() == GripSensorType::kHoldingSignal
                                 ? has_touched_item()
                                 : has_grasp();
  // A restored grasp can end at a partial opening, because its start is known only as a
  // measurement.
  const bool is_closed = !has_sensor() && commanded_width_ < permit_open_command_ - min_travel_;
  return (has_used_permit_ && (can_hold_item || is_closed)) || detector_.is_stroke_pending();
}

bool GripMonitor::is_contact_pending() const noexcept {
  if (has_touched_item()) {
    return false;
  }
  return has_sensor() ? grasp_ || (detector_.is_opening() && detector_.is_closing())
                      : is_holding() && has_width_changed_ && detector_.is_settling() &&
                            measured_width_ > commanded_width_ + max_deviation_;
}

// An item that creeps measures the same as one that slips out, so the grasp continues.
bool GripMonitor::detect_slip(Grasp& grasp, double tolerance) const noexcept {
  const bool has_slipped =
      grasp.contact_width && measured_width_ < *grasp.contact_width - tolerance;
  if (has_slipped) {
    grasp.contact_width.reset();
  }
  return has_slipped;
}

bool GripMonitor::detect_release_by_command(Grasp& grasp) noexcept {
  const bool is_open = commanded_width_ >= open_command_ - min_travel_;
  // A measurement that has followed the closing, and has stayed far above the command, shows that
  // the fingers have not opened. An echo and a constant both fail this test.
  const bool is_loaded = detector_.is_pressing() && !grasp.is_reopened && !is_open &&
                         grasp.min_measurement < open_measurement_ - min_travel_ &&
                         grasp.min_measurement > commanded_width_ + max_deviation_;
  if (is_loaded || commanded_width_ <= grasp.min_command + min_travel_) {
    return !detector_.is_pressing() && detect_slip(grasp, min_travel_);
  }
  grasp = {commanded_width_, measured_width_, /*is_reopened=*/true};
  if (is_placement_confirmed_) {
    confirm_placement();
  } else if (is_open) {
    grasp_.reset();
  }
  return true;
}

bool GripMonitor::detect_release_by_width(Grasp& grasp) noexcept {
  const double item_width = grasp.min_measurement - detector_.get_resolution();
  grasp.was_slowed |= detector_.is_slowed();
  if (commanded_width_ < item_width) {
    grasp.unloaded_duration = {};
    return detect_slip(grasp, max_deviation_);
  }
  grasp.unloaded_duration += tick_period_;
  if (grasp.contact_width && grasp.unloaded_duration <= kFingerResponseTime &&
      commanded_width_ < item_width + max_deviation_) {
    return false;
  }
  // A grasp can end before its contact is detected, so it is empty only if the fingers followed it.
  const bool had_item =
      grasp.contact_width || grasp.was_slowed || item_width > grasp.min_command + max_deviation_;
  grasp_.reset();
  return had_item;
}

bool GripMonitor::detect_release_by_signal(const Grasp& grasp) noexcept {
  const bool had_item = grasp.contact_width.has_value();
  if (detector_.has_contact() || (!had_item && detector_.is_settling())) {
    return false;
  }
  grasp_.reset();
  return had_item;
}

TICK_CODE double GripMonitor::get_holding_limit() const noexcept {
  if (!grasp_ || grasp_->is_reopened || (has_sensor() && !grasp_->contact_width)) {
    return kUnlimitedWidth;
  }
  const bool is_item_proven =
      may_tighten_ && has_sensor() && detector_.has_contact() && !detector_.is_opening() &&
      (detector_.get_sensor_type() == GripSensorType::kHoldingSignal ||
       measured_width_ > commanded_width_ + detector_.get_resolution() + min_travel_);
  return is_item_proven ? -kUnlimitedWidth : grasp_->min_command;
}

void GripMonitor::start_permit() noexcept {
  has_used_permit_ = is_placement_confirmed_ = false;
  permit_open_command_ = permit_min_command_ = commanded_width_;
  detector_.reset_stroke(commanded_width_);
  contact_command_.reset();
  if (!grasp_) {
    open_measurement_ = measured_width_;
  }
}

void GripMonitor::allow_grasp() noexcept {
  mode_ = ClosingMode::kGrasp;
  remaining_grasp_time_ = kFingerResponseTime;
  is_contact_permitted_ = may_tighten_ = true;
  clearance_width_.reset();
}

void GripMonitor::revoke_grasp() noexcept {
  if (mode_ == ClosingMode::kGrasp && has_sensor() && !grasp_ && !may_hold_item()) {
    mode_ = ClosingMode::kNone;
  }
}

double GripMonitor::allow_narrowing() noexcept {
  mode_ = ClosingMode::kApproach;
  // With the sensor's error, the compression stays at the least that holds an item. The margin lets
  // a contact show as a stall.
  const double resolution = detector_.get_resolution();
  return measured_width_ -
         std::max(min_travel_ - resolution, resolution + kCommandTolerance * min_travel_);
}

void GripMonitor::cancel_grasp() noexcept {
  mode_ = mode_ == ClosingMode::kApproach ? mode_ : ClosingMode::kNone;
  had_grip_ = false;
  grasp_.reset();
}

void GripMonitor::confirm_placement() noexcept {
  is_placement_confirmed_ = true;
  if (!is_holding()) {
    grasp_.reset();
    open_command_ = commanded_width_;
  }
}

// A release is presumed early, and a sensor's fault ends a grasp too. So a grip outlasts its grasp,
// until the command has opened to the item.
TICK_INLINE bool GripMonitor::has_grip() const noexcept {
  const bool is_closed =
      mode_ == ClosingMode::kGrasp && commanded_width_ < permit_open_command_ - min_travel_;
  const bool can_press = detector_.is_pressing() || detector_.has_contact() ||
                         commanded_width_ < history_.get_item_width() - detector_.get_resolution();
  return is_holding() || ((is_closed || had_grip_) && can_press) ||
         (is_closed && commanded_width_ <= permit_min_command_ + min_travel_);
}

TICK_INLINE std::optional<Grip> GripMonitor::get_grip() const noexcept {
  if (!has_grip()) {
    return std::nullopt;
  }
  return Grip{.min_command = is_holding() ? grasp_->min_command : commanded_width_,
              .start_width = history_.get_start_width(open_measurement_),
              .closed_width = history_.get_closed_width(),
              .item_width = std::max(history_.get_item_width(),
                                     detector_.has_contact() ? measured_width_ : min_width_),
              .is_contact_permitted = is_holding() && is_contact_permitted_};
}

TICK_CODE bool GripMonitor::update_record() noexcept {
  const std::optional<Grip> grip = get_grip();
  bool has_changed =
      grip.has_value() != recorded_grip_.has_value() || !recorded_command_ ||
      std::abs(commanded_width_ - *recorded_command_) > kCommandTolerance * min_travel_;
  if (grip && recorded_grip_) {
    const double tolerance = min_travel_ + 2 * detector_.get_resolution();
    has_changed |= grip->item_width - recorded_grip_->item_width > detector_.get_resolution() ||
                   recorded_grip_->item_width - grip->item_width > tolerance ||
                   std::abs(grip->closed_width - recorded_grip_->closed_width) > tolerance ||
                   std::abs(grip->start_width - recorded_grip_->start_width) > tolerance ||
                   grip->is_contact_permitted != recorded_grip_->is_contact_permitted;
  }
  if (has_changed) {
    recorded_grip_ = grip;
    recorded_command_ = commanded_width_;
  }
  return has_changed;
}

// A width that has never changed can be a driver's constant.
TICK_INLINE bool GripMonitor::has_width_changed(double measured_width) const noexcept {
  return has_width_changed_ ||
         std::abs(measured_width - first_measurement_.value_or(measured_width)) > min_travel_;
}

// A driver without a width passes 0, which as a boot's first command would close the fingers.
bool GripMonitor::is_placeholder(double measured_width) const noexcept {
  return (has_measured_width_ || has_unmeasured_width_) && measured_width <= min_width_;
}

bool GripMonitor::is_open_placeholder(double measured_width,
                                      double commanded_width) const noexcept {
  return !recorded_grip_ && has_unmeasured_width_ && is_placeholder(measured_width) &&
         commanded_width > min_width_ + min_travel_;
}

// A driver that passed an open width during the attempt, and no placeholder at its boot, passes the
// drive's command. Its 0 is then a closing that the journal has missed.
bool GripMonitor::is_unrecorded_closing(const GripSnapshot::Gripper& record,
                                        double measured_width) const noexcept {
  return !record.grip && !record.has_placeholder && has_unmeasured_width_ &&
         is_placeholder(measured_width) && record.open_width > min_width_ + min_travel_ &&
         detector_.get_holding_signal() != false;
}

// An unmeasured width shows a release only if the holding signal agrees.
bool GripMonitor::can_width_show_release() const noexcept {
  return !detector_.get_holding_signal().value_or(has_unmeasured_width_);
}

// Fingers that had closed, and are at least at the width from which they did, touch no item.
bool GripMonitor::was_forced_open(const Grip& grip, double measured_width) const noexcept {
  // Two measurements of one width differ by up to this.
  const double error = has_measured_width_ ? 2 * detector_.get_resolution() : 0;
  return can_width_show_release() &&
         grip.closed_width < std::max(grip.start_width, measured_width) - max_deviation_ &&
         measured_width > grip.start_width - std::max(min_travel_ / 2, error) &&
         measured_width > grip.closed_width + error;
}

bool GripMonitor::restore_grasp(const GripSnapshot::Gripper& record, bool is_attempt_open,
                                bool is_stale, double measured_width) noexcept {
  measured_width_ = measured_width;
  open_measurement_ = record.open_width;
  recorded_grip_ = record.grip;
  if (!is_stale) {
    recorded_command_ = record.command;
  }
  if (is_attempt_open && is_stale && is_unrecorded_closing(record, measured_width)) {
    recorded_grip_ = Grip{min_width_, record.open_width, min_width_, min_width_};
  }
  has_initial_placeholder_ =
      (record.has_placeholder && is_placeholder(measured_width)) ||
      is_open_placeholder(measured_width, record.command.value_or(max_width_));
  has_width_changed_ =
      !is_placeholder(measured_width) && measured_width < record.open_width - min_travel_;
  if (recorded_grip_ ? was_forced_open(*recorded_grip_, measured_width) : !has_width_changed_) {
    return detector_.get_holding_signal() == true;
  }
  Grip grip = recorded_grip_.value_or(
      Grip{measured_width, record.open_width, measured_width, measured_width});
  // Wider fingers show a release that the journal lacks, or an item that has expanded. Only a
  // holding signal proves the second, so without one they stay where they are.
  const double widening = measured_width - grip.item_width - 2 * detector_.get_resolution();
  if (can_width_show_release() && widening > 0) {
    return is_attempt_open;
  }
  if (!recorded_grip_ && has_sensor()) {
    return true;  // No contact of these fingers is known to be permitted.
  }
  allow_grasp();
  // Something can have entered fingers that had closed on nothing.
  is_contact_permitted_ =
      detector_.get_holding_signal() != false && widening <= 0 && grip.is_contact_permitted;
  may_tighten_ = is_attempt_open && is_contact_permitted_;
  commanded_width_ = record.grip ? record.command.value_or(grip.min_command) : grip.min_command;
  // The journal lags a closing, but a sensor's offset must not close the fingers.
  if (has_width_changed_ && measured_width + detector_.get_resolution() < commanded_width_) {
    commanded_width_ = measured_width + detector_.get_resolution();
    grip.closed_width = grip.item_width = measured_width;
  }
  history_.restore_widths(grip);
  permit_min_command_ = commanded_width_;
  open_command_ = permit_open_command_ = std::min(record.open_width, max_width_);
  grasp_ = Grasp{std::min(commanded_width_, grip.min_command), grip.closed_width,
                 /*is_reopened=*/!recorded_grip_};
  return true;
}

std::optional<double> GripMonitor::get_restart_command(
    double measured_width, std::optional<double> previous_command) const noexcept {
  if (const std::optional<Grip> grip = get_grip();
      grip && !was_forced_open(*grip, measured_width)) {
    return previous_command.value_or(commanded_width_);
  }
  if (!previous_command) {
    if (is_placeholder(measured_width) && has_unmeasured_width_) {
      return recorded_command_.value_or(max_width_);
    }
    const bool confirms_record = recorded_command_ && (measured_width >= *recorded_command_
                                                           ? detector_.get_holding_signal() == true
                                                           : is_placeholder(measured_width));
    return confirms_record ? recorded_command_ : std::nullopt;
  }
  if (!has_measured_width_ && !has_width_changed(measured_width)) {
    return previous_command;
  }
  if (measured_width >= *previous_command) {
    return detector_.get_holding_signal() == true ? previous_command : std::nullopt;
  }
  // A sensor's dropout, latency or offset must not close the fingers.
  const bool is_sensor_error = has_unmeasured_width_ || is_placeholder(measured_width) ||
                               detector_.is_opening() ||
                               measured_width > *previous_command - max_deviation_;
  return is_sensor_error ? previous_command : std::nullopt;
}

}  // namespace fleetbrain

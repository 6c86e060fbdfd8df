#include "robot/control/grip_monitor.h"

#include <cmath>
#include <limits>
#include <utility>

#include "motion/tick_code.h"

namespace fleetbrain {
namespace {

// Widths are fractions of the gripper's range.
// Fingers press if the measured width exceeds the command by this much.
constexpr double kPressingError = 0.02;
// They apply no force below this error.
constexpr double kUnloadedError = kPressingError / 2;
// The largest error on the approach: just enough to detect a contact.
constexpr double kMaxApproachError = kPressingError * 1.5;
// Pressing fingers have stalled if they advance by less than kResolution in kStallDuration.
constexpr double kResolution = 0.005;
constexpr Duration kStallDuration = 100ms;
// A contact is journaled after this time already, so that a restart keeps its force.
constexpr Duration kContactDuration = 10ms;
// Fingers have settled within this distance of their command, or once they advance by less in
// kStallDuration.
constexpr double kSettlingTolerance = 1e-6;
// Fingers within this distance of an item's width can still be on that item.
constexpr double kItemWidthTolerance = 0.1;
// Unloaded fingers have left the item once they move this far in either direction, or stay unloaded
// for kReleaseDuration. A smaller and shorter opening is a policy's noise.
constexpr double kReleaseTravel = 0.05;
constexpr Duration kReleaseDuration = 500ms;

}  // namespace

TICK_CODE bool GripMonitor::update_widths(RobotTime now, double measured_width,
                                          double commanded_width) noexcept {
  measured_width_ = measured_width;
  track_settling(now, std::abs(std::exchange(commanded_width_, commanded_width) - commanded_width) >
                          kSettlingTolerance * range_);
  const bool had_grip = grip_.has_value();
  if (mode_ == ClosingMode::kGrasp) {
    detect_release(now);
  }
  const bool has_lost_grip = had_grip && !grip_;
  detect_stall(now);
  if (is_stalled_ && can_be_on_item(measured_width)) {
    handle_contact();
  }
  detect_early_contact(now);
  return has_lost_grip;
}

TICK_INLINE void GripMonitor::detect_early_contact(RobotTime now) noexcept {
  if (mode_ != ClosingMode::kGrasp || grip_ || !progress_time_) {
    contact_.reset();
  } else if (now - *progress_time_ >= kContactDuration && can_be_on_item(measured_width_)) {
    update_grip(contact_);
  }
}

TICK_INLINE void GripMonitor::track_settling(RobotTime now, bool has_command_changed) noexcept {
  const double tolerance = kSettlingTolerance * range_;
  if (measured_width_ <= commanded_width_ + tolerance) {
    settled_time_ = now;
  } else if (has_command_changed || measured_width_ < settling_width_ - tolerance) {
    settling_width_ = measured_width_;
    settled_time_ = now + kStallDuration;
  }
}

// Each change is journaled, so sensor noise must not cause one.
void GripMonitor::update_grip(std::optional<Grip>& grip) const noexcept {
  if (!grip || commanded_width_ < grip->commanded_width - kUnloadedError * range_) {
    grip = Grip{progress_width_, commanded_width_};
  }
}

void GripMonitor::detect_release(RobotTime now) noexcept {
  if (measured_width_ - commanded_width_ > kUnloadedError * range_) {
    unloaded_time_.reset();
  } else if (!unloaded_time_) {
    unloaded_time_ = now;
    if (!std::exchange(was_unloaded_, true)) {
      unloaded_width_ = progress_width_;
    }
  }
  const bool has_opened =
      grip_ && (was_unloaded_ ? measured_width_ > unloaded_width_ + kReleaseTravel * range_
                              : !can_be_on_item(measured_width_));
  const double tolerance = was_unloaded_ ? kReleaseTravel : kItemWidthTolerance;
  if (has_opened || (unloaded_time_ && now - *unloaded_time_ >= kReleaseDuration)) {
    cancel_grasp();
  } else if (grip_ && measured_width_ < grip_->item_width - tolerance * range_) {
    // Under constant force the item may only be compressed, so the next stall renews the grip.
    // After a loss of force, the next contact is with another item.
    mode_ = was_unloaded_ ? ClosingMode::kApproach : ClosingMode::kGrasp;
    grip_.reset();
  }
}

TICK_INLINE void GripMonitor::detect_stall(RobotTime now) noexcept {
  if (measured_width_ - commanded_width_ <= kPressingError * range_) {
    progress_width_ = measured_width_;
    progress_time_.reset();
  } else if (!progress_time_ || measured_width_ < progress_width_ - kResolution * range_) {
    progress_width_ = measured_width_;
    progress_time_ = now;
  }
  is_stalled_ = progress_time_ && now - *progress_time_ >= kStallDuration;
}

// Fingers that are fully open, or were forced open against their command, are disabled.
bool GripMonitor::can_be_on_item(double measured_width) const noexcept {
  return measured_width < max_width_ - kPressingError * range_ &&
         measured_width <= progress_width_ + kItemWidthTolerance * range_;
}

void GripMonitor::handle_contact() noexcept {
  if (mode_ == ClosingMode::kApproach) {
    clearance_width_ = progress_width_ + kPressingError * range_;
  } else if (mode_ == ClosingMode::kGrasp) {
    was_unloaded_ = false;
    update_grip(grip_);
  }
}

void GripMonitor::allow_grasp() noexcept {
  mode_ = ClosingMode::kGrasp;
  clearance_width_.reset();
  unloaded_time_.reset();
}

double GripMonitor::allow_narrowing() noexcept {
  if (mode_ == ClosingMode::kGrasp) {
    return std::numeric_limits<double>::infinity();
  }
  mode_ = ClosingMode::kApproach;
  return measured_width_ - kMaxApproachError * range_;
}

// The mode stays, because lagging fingers can still touch something.
void GripMonitor::end_approach() noexcept { clearance_width_.reset(); }

void GripMonitor::restore_grip(const Grip& grip, double measured_width) noexcept {
  // Empty fingers have reached the command that their drive has held since then.
  if (std::abs(measured_width - grip.item_width) <= kReleaseTravel * range_ &&
      measured_width - grip.commanded_width > kUnloadedError * range_) {
    mode_ = ClosingMode::kGrasp;
    grip_ = grip;
    // The journal can be stale, so the item counts as unconfirmed until the next stall.
    was_unloaded_ = true;
    unloaded_width_ = progress_width_ = measured_width;
    commanded_width_ = grip.commanded_width;
  }
}

double GripMonitor::get_restart_width(double measured_width) const noexcept {
  return commanded_width_ < measured_width && can_be_on_item(measured_width) ? commanded_width_
                                                                             : measured_width;
}

}  // namespace fleetbrain

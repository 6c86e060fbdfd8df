#pragma once

#include <optional>

#include "fleetbrain/motion.h"

namespace fleetbrain {

// The thresholds of the permit gate; journal/decisions/robot/permit_gate.md derives them. Widths
// are fractions of the gripper's range.
// A smaller change of the command neither grips nor releases an item.
inline constexpr double kMinGripTravel = 0.02;
// Bounds a policy's flutter, and the error of an undeclared sensor.
inline constexpr double kMaxWidthDeviation = 0.1;
// The time in which free fingers respond to a command, excluding GripSensor::latency.
inline constexpr Duration kFingerResponseTime = 100ms;

// Interprets one gripper's GripSensor: whether something stops the fingers, and whether the
// measurement can still lag the command. Time is counted in ticks, because a driver that the
// control loop polls does not advance during a loop stall.
class ContactDetector {
 public:
  ContactDetector(const JointSpecification& joint, Duration tick_period);

  void set_holding_signal(bool is_holding) noexcept { holding_signal_ = is_holding; }
  void update_widths(double measured_width, double commanded_width) noexcept;

  // kHoldingSignal counts as kUndeclared until the first set_holding_signal.
  [[nodiscard]] GripSensorType get_sensor_type() const noexcept {
    return type_ == GripSensorType::kHoldingSignal && !holding_signal_ ? GripSensorType::kUndeclared
                                                                       : type_;
  }
  [[nodiscard]] double get_resolution() const noexcept { return resolution_; }
  // The measured width exceeds the command, because of an item or of lag.
  [[nodiscard]] bool is_pressing() const noexcept { return stall_.progress_width.has_value(); }
  [[nodiscard]] bool has_contact() const noexcept { return has_contact_; }
  // The fingers move too slowly for their error: they compress a soft item, or are slower than
  // their max_velocity.
  [[nodiscard]] bool is_slowed() const noexcept { return is_slowed_; }
  // A declared sensor shows no contact, and no change of the command can still make it show one.
  [[nodiscard]] bool is_known_empty() const noexcept {
    return !has_contact_ && !is_closing() && !may_press_;
  }
  // std::nullopt until the first set_holding_signal.
  [[nodiscard]] std::optional<bool> get_holding_signal() const noexcept { return holding_signal_; }
  // The newest closing can still produce a contact.
  [[nodiscard]] bool is_settling() const noexcept { return is_settling_; }
  // The measurement can predate the newest opening.
  [[nodiscard]] bool is_opening() const noexcept { return remaining_opening_time_ > 0ns; }
  // The measurement can predate the end of the newest closing.
  [[nodiscard]] bool is_closing() const noexcept { return closing_.remaining_time > 0ns; }
  // The same for a stroke: a closing by over kMinGripTravel, which a policy's noise does not reach.
  [[nodiscard]] bool is_stroke_pending() const noexcept { return stroke_.remaining_time > 0ns; }
  // The command from which the next stroke is measured.
  [[nodiscard]] double get_stroke_start() const noexcept { return stroke_start_; }
  void reset_stroke(double commanded_width) noexcept {
    stroke_ = {};
    stroke_start_ = commanded_width;
  }

 private:
  struct ClosingTimer {
    Duration remaining_time{};
    double min_measurement = 0;  // Since the newest closing.
  };

  struct StallTimer {
    std::optional<double> progress_width;  // Which free fingers pass within response_time_.
    Duration duration{};
  };

  // Restarts `timer` if `has_closed`, or while the measurement still follows that closing.
  void update_timer(ClosingTimer& timer, bool has_closed, double measured_width) const noexcept;
  bool detect_stall(StallTimer& timer, double measured_width, double error,
                    double max_travel) const noexcept;

  GripSensorType type_;
  std::optional<bool> holding_signal_;
  bool has_contact_ = false;
  bool is_slowed_ = false;
  bool is_settling_ = false;
  bool may_press_ = false;  // Only for kWidth.
  double resolution_;
  double rounding_error_;
  double min_stroke_;
  double response_travel_;  // At max_velocity, in kFingerResponseTime.
  Duration tick_period_;
  Duration response_time_;  // Of the fingers and the sensor.
  std::optional<double> commanded_width_;
  double stroke_start_ = 0;
  StallTimer stall_;
  StallTimer slowdown_;
  ClosingTimer closing_;
  ClosingTimer stroke_;
  Duration remaining_opening_time_{};
};

}  // namespace fleetbrain

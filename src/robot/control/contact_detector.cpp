#include "robot/control/contact_detector.h"

#include <algorithm>

#include "motion/tick_code.h"

namespace fleetbrain {
namespace {

// Fractions of the range: the finest usable resolution, and the change of a width at rest.
constexpr double kMinResolution = 1e-3;
constexpr double kRestTolerance = 1e-6;
// Free fingers cover this fraction of their error in kFingerResponseTime.
constexpr double kMinProgress = 0.25;
// The contact of an undeclared sensor permits nothing, so a longer latency is safe too.
constexpr Duration kUndeclaredLatency = 500ms;

}  // namespace

ContactDetector::ContactDetector(const JointSpecification& joint, Duration tick_period)
    : type_(joint.grip_sensor.type),
      response_travel_(joint.max_velocity * to_seconds(kFingerResponseTime)),
      tick_period_(tick_period) {
  const double range = joint.max_position - joint.min_position;
  const bool has_latency =
      type_ == GripSensorType::kWidth || type_ == GripSensorType::kHoldingSignal;
  resolution_ = has_latency ? std::max(joint.grip_sensor.resolution, kMinResolution * range)
                            : kMinGripTravel * range;
  rounding_error_ = kRestTolerance * range;
  min_stroke_ = kMinGripTravel * range;
  response_time_ =
      kFingerResponseTime + (has_latency ? joint.grip_sensor.latency : kUndeclaredLatency);
}

TICK_CODE void ContactDetector::update_widths(double measured_width,
                                              double commanded_width) noexcept {
  const double change = commanded_width - commanded_width_.value_or(commanded_width);
  commanded_width_ = commanded_width;
  remaining_opening_time_ =
      change > rounding_error_ ? response_time_ : remaining_opening_time_ - tick_period_;
  update_timer(closing_, change < -rounding_error_, measured_width);
  const bool is_stroke = commanded_width < stroke_start_ - min_stroke_;
  update_timer(stroke_, is_stroke, measured_width);
  stroke_start_ = is_stroke ? commanded_width : std::max(stroke_start_, commanded_width);
  const double error = type_ == GripSensorType::kNone ? 0 : measured_width - commanded_width;
  const bool is_stalled = detect_stall(stall_, measured_width, error, response_travel_);
  is_slowed_ = detect_stall(slowdown_, measured_width, error, /*max_travel=*/error);
  const bool has_signal = get_sensor_type() == GripSensorType::kHoldingSignal;
  has_contact_ = has_signal ? holding_signal_ == true : is_stalled;
  is_settling_ = is_closing() && !has_contact_ && (has_signal || error > rounding_error_);
  // A soft item expands during an opening, which a lagging width does not show yet.
  may_press_ = type_ == GripSensorType::kWidth && (is_pressing() || (may_press_ && is_opening()));
}

TICK_INLINE void ContactDetector::update_timer(ClosingTimer& timer, bool has_closed,
                                               double measured_width) const noexcept {
  timer.remaining_time -= tick_period_;
  if (has_closed ||
      (timer.remaining_time > 0ns && measured_width < timer.min_measurement - rounding_error_)) {
    timer = {response_time_, measured_width};
  }
}

// The required progress is relative to the error, so an item that creeps is a stall too.
TICK_INLINE bool ContactDetector::detect_stall(StallTimer& timer, double measured_width,
                                               double error, double max_travel) const noexcept {
  if (error <= resolution_) {
    timer.progress_width.reset();
    return false;
  }
  timer.duration += tick_period_;
  if (!timer.progress_width || measured_width < *timer.progress_width) {
    timer.progress_width = measured_width - kMinProgress * std::min(error, max_travel);
    timer.duration = {};
  }
  return timer.duration >= response_time_;
}

}  // namespace fleetbrain

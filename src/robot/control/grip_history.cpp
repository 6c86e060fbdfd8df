#include "robot/control/grip_history.h"

#include <algorithm>
#include <cmath>

#include "motion/tick_code.h"

namespace fleetbrain {

GripHistory::GripHistory(const JointSpecification& joint, Duration tick_period)
    : min_width_(joint.min_position),
      max_deviation_(kMaxWidthDeviation * (joint.max_position - joint.min_position)),
      tick_period_(tick_period),
      rest_width_(joint.min_position),
      closed_width_(joint.min_position),
      item_width_(joint.min_position) {}

TICK_CODE void GripHistory::update_widths(double measured_width, double commanded_width,
                                          bool has_grip, const ContactDetector& detector) noexcept {
  if (measured_width <= min_width_) {
    return;
  }
  if (detector.is_opening()) {
    rest_width_ = std::max(rest_width_, commanded_width);
  } else if (!detector.is_closing() && !detector.has_contact() &&
             std::abs(measured_width - commanded_width) <= detector.get_resolution()) {
    rest_width_ = measured_width;
    // No wider item is between fingers that rest at their command.
    item_width_ = std::min(item_width_, measured_width);
  }
  const bool is_wider = measured_width > item_width_ + detector.get_resolution();
  widening_duration_ = is_wider ? widening_duration_ + tick_period_ : 0ns;
  if (!has_grip) {
    // Outside a closing, fingers that are wider than their command were opened by something else.
    closed_width_ = item_width_ =
        detector.is_closing() ? measured_width : std::min(measured_width, commanded_width);
  } else if (widening_duration_ >= kFingerResponseTime) {
    item_width_ = measured_width;
  }
  // A measurement that predates an opening can be narrower than the item.
  if (detector.is_opening()) {
    closed_width_ = std::max(closed_width_, std::min(measured_width, commanded_width));
  }
  if (detector.is_closing()) {
    closed_width_ = std::min(closed_width_, measured_width);
    item_width_ = std::min(item_width_, measured_width);
  }
}

void GripHistory::restore_widths(const Grip& grip) noexcept {
  rest_width_ = grip.start_width;
  closed_width_ = grip.closed_width;
  item_width_ = grip.item_width;
}

TICK_CODE double GripHistory::get_start_width(double open_width) const noexcept {
  return rest_width_ > closed_width_ + max_deviation_ ? std::min(rest_width_, open_width)
                                                      : open_width;
}

}  // namespace fleetbrain

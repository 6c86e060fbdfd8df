#pragma once

#include "robot/control/contact_detector.h"
#include "robot/control/grip_snapshot.h"

namespace fleetbrain {

// The measured widths with which a restart compares the fingers, in order to detect that something
// else has opened them. A width that is too narrow would release an item, so a measurement lowers
// them only during a closing, and a dropout never does.
class GripHistory {
 public:
  GripHistory(const JointSpecification& joint, Duration tick_period);

  void update_widths(double measured_width, double commanded_width, bool has_grip,
                     const ContactDetector& detector) noexcept;
  void restore_widths(const Grip& grip) noexcept;

  // `open_width` is the widest measurement since the permit.
  [[nodiscard]] double get_start_width(double open_width) const noexcept;
  [[nodiscard]] double get_closed_width() const noexcept { return closed_width_; }
  [[nodiscard]] double get_item_width() const noexcept { return item_width_; }

 private:
  double min_width_;
  double max_deviation_;
  Duration tick_period_;
  double rest_width_;  // The newest at which free fingers have rested.
  double closed_width_;
  double item_width_;
  Duration widening_duration_{};  // For which the measurement has exceeded item_width_.
};

}  // namespace fleetbrain

#pragma once

#include <cmath>
#include <utility>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Decides whether a gripper's measured width comes from a sensor. Until there is evidence, it can
// be an echo: a copy of the command, possibly delayed and quantized, which shows no item.
class EchoDetector {
 public:
  // Widths are fractions of the range. Time is counted in ticks, because an echo that is delayed
  // by a number of ticks does not advance during a loop stall.
  void update_widths(double measured_width, double commanded_width, Duration tick_period) noexcept {
    const double change = measured_width - std::exchange(measured_width_, measured_width);
    if (std::abs(commanded_width - commanded_width_) > kCommandTolerance) {
      commanded_width_ = commanded_width;
      constant_duration_ = {};
      change_count_ = 0;
    } else if (constant_duration_ < kMaxEchoDelay) {
      constant_duration_ += tick_period;
    } else if (std::abs(change) > kMeasurementTolerance) {
      ++change_count_;
    }
  }
  // Call it when stalled fingers carry an item, which an echo cannot show.
  void confirm_sensor() noexcept { change_count_ = kRequiredChangeCount; }

  [[nodiscard]] bool has_sensor() const noexcept { return change_count_ >= kRequiredChangeCount; }

 private:
  // A sensor's noise, or a servo that settles, changes the measurement under a constant command.
  static constexpr Duration kMaxEchoDelay = 200ms;
  static constexpr double kCommandTolerance = 1e-9;
  static constexpr double kMeasurementTolerance = 1e-8;
  // An echo changes once when a drive accepts commands again after a protective stop.
  static constexpr int kRequiredChangeCount = 3;

  double measured_width_ = 0;
  double commanded_width_ = 0;
  Duration constant_duration_{};  // Of commanded_width_.
  int change_count_ = 0;
};

}  // namespace fleetbrain

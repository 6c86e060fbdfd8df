#pragma once

#include <algorithm>
#include <cmath>

namespace fleetbrain {

// The highest speed at the end of a step from which `acceleration` stops within `distance`, where
// `distance` is what remains if the step ends at speed 0.
inline double get_stopping_speed(double distance, double acceleration, double step) noexcept {
  const double half_change = acceleration * step / 2;
  return std::sqrt(half_change * half_change + 2 * acceleration * std::max(distance, 0.0)) -
         half_change;
}

}  // namespace fleetbrain

#pragma once

#include <cmath>

#include "motion/joint_limits.h"

// Time-optimal control of a double integrator in discrete steps. The names are those of position
// control; one derivative higher, the same function controls a velocity under a jerk limit.
namespace fleetbrain {

// Fraction of the acceleration limit that is planned for removing a position error; the rest is
// left for the target's own acceleration.
inline constexpr double kCorrectionFraction = 0.5;
// Share that is planned for stopping before a position limit; the rest absorbs discretization.
inline constexpr double kStoppingFraction = 0.9;

// Returns the velocity, relative to the target's, that removes `error` without overshoot.
inline double get_correction(double error, double acceleration, double step, double inverse_step) {
  const double distance = std::abs(error);
  if (distance <= acceleration * step * step) {
    return error * inverse_step;
  }
  return std::copysign(get_stopping_speed(distance, acceleration, step), error);
}

}  // namespace fleetbrain

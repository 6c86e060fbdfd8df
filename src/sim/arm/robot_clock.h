#pragma once

#include "fleetbrain/time.h"

namespace fleetbrain::sim {

// Maps the run's timeline to the monotonic clock of one boot of one robot.
struct RobotClock {
  Duration offset{};  // The robot's reading at run time 0.
  double drift_ppm = 0;

  [[nodiscard]] RobotTime to_robot_time(Duration run_time) const {
    return RobotTime{offset + run_time + scale_duration(run_time, drift_ppm * 1e-6)};
  }

  // The earliest run time at which the clock reads at least `time`.
  [[nodiscard]] Duration to_run_time(RobotTime time) const {
    if (time == RobotTime::max() || time == RobotTime::min()) {
      return time.time_since_epoch();
    }
    const Duration elapsed = time.time_since_epoch() - offset;
    if (drift_ppm == 0) {
      return elapsed;
    }
    // The estimate is low by a few nanoseconds at most.
    Duration run_time = elapsed - scale_duration(elapsed, drift_ppm / (1e6 + drift_ppm)) - 2ns;
    while (to_robot_time(run_time) < time) {
      run_time += 1ns;
    }
    return run_time;
  }
};

}  // namespace fleetbrain::sim

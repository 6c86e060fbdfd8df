#pragma once

#include <vector>

#include "brain/robot_entry.h"

namespace fleetbrain {

// The cycle on which a brain spaces its robots' requests evenly. A phase is a position in [0, 1).
class PhasePlan {
 public:
  PhasePlan(BrainTime now, Duration period) : origin_(now), period_(period) {}

  [[nodiscard]] Duration get_period() const { return period_; }
  // Keeps the current position in the cycle, so that no robot's next request jumps.
  void set_period(BrainTime now, Duration period);
  [[nodiscard]] double get_phase(BrainTime time) const;
  // The time from `time` until the cycle is next at `phase`.
  [[nodiscard]] Duration compute_time_to_phase(BrainTime time, double phase) const;

 private:
  BrainTime origin_;
  Duration period_;
};

// Spaces the phases evenly, keeping their order and their mean, which moves each robot the least.
void spread_phases(std::vector<RobotService*>& robots);

}  // namespace fleetbrain

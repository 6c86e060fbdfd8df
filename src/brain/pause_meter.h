#pragma once

#include "fleetbrain/time.h"

namespace fleetbrain {

// An event this long after the core's own deadline means that the process was not running.
inline constexpr Duration kPauseThreshold = 20ms;

// Measures the fraction of the time that the brain's machine loses in repeated pauses. See
// journal/decisions/placement/slow_machines.md.
class PauseMeter {
 public:
  // For an event that is more than kPauseThreshold late.
  void record_pause(BrainTime now, Duration lateness);
  // The recent peak, so that a machine that stalls in episodes does not look sound between them.
  [[nodiscard]] double get_stall_fraction(BrainTime now) const;
  // A pause shows only as a missed deadline. After one, this adds deadlines, so that the
  // measurement does not depend on the brain's load.
  [[nodiscard]] BrainTime get_next_deadline(BrainTime last_event_time) const;

 private:
  BrainTime pause_time_;  // Of the last pause, at which both fractions were computed.
  double mean_fraction_ = 0;
  double peak_fraction_ = 0;
};

}  // namespace fleetbrain

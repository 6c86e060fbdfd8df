#pragma once

#include <algorithm>
#include <cmath>

#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// The multiple of tasks.per_robot_hour at one site, from its latest load_change on.
class LoadProfile {
 public:
  // Accepts every fault. Returns whether it changes the site's load.
  bool apply_fault(Duration now, const Fault& fault, std::uint32_t site) {
    if (fault.kind != FaultKind::kLoadChange || fault.load_site.value_or(site) != site) {
      return false;
    }
    start_factor_ = get_factor(now);
    end_factor_ = fault.factor;
    start_time_ = now;
    ramp_ = fault.ramp;
    return true;
  }

  [[nodiscard]] double get_factor(Duration time) const {
    return ramp_ == 0s || time >= start_time_ + ramp_
               ? end_factor_
               : std::lerp(start_factor_, end_factor_,
                           to_seconds(time - start_time_) / to_seconds(ramp_));
  }
  // Of all times from `time` on.
  [[nodiscard]] double get_max_factor(Duration time) const {
    return std::max(get_factor(time), end_factor_);
  }

 private:
  double start_factor_ = 1;
  double end_factor_ = 1;
  Duration start_time_{};
  Duration ramp_{};
};

}  // namespace fleetbrain::sim

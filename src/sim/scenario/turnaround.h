#pragma once

#include <algorithm>
#include <cmath>

#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// A round trip, the wait for a worker, and a batch, each at a high quantile.
inline Duration estimate_turnaround(const Scenario& scenario) {
  const SimulatedPolicyConfig& delay = scenario.policy.delay;
  const Duration batch_time = scale_duration(delay.get_mean_batch_time(scenario.policy.max_batch),
                                             std::exp(2 * delay.jitter_sigma));
  const Duration wan_delay =
      std::ranges::max(scenario.sites, {}, &SiteSettings::wan_delay).wan_delay;
  return 2 * (wan_delay + scenario.wifi.base_delay + 3 * scenario.wifi.jitter) +
         batch_time / scenario.brains.worker_count + batch_time;
}

// The longest turnaround for which docs/guarantees.md promises P4.
inline Duration get_max_turnaround(const Scenario& scenario) {
  return std::min<Duration>(scenario.control.horizon / 2, 650ms);
}

// The turnaround in the checker's limits.
inline Duration get_checked_turnaround(const Scenario& scenario) {
  return std::min(estimate_turnaround(scenario), get_max_turnaround(scenario));
}

}  // namespace fleetbrain::sim

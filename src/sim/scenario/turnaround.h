#pragma once

#include <algorithm>
#include <cmath>

#include "sim/scenario/zones.h"

namespace fleetbrain::sim {

// A round trip, decoding, the wait for a worker, and a batch, each at a high quantile.
inline Duration estimate_turnaround(const Scenario& scenario) {
  const SimulatedPolicyConfig& delay = scenario.policy.delay;
  const Duration batch_time =
      scale_duration(delay.get_mean_batch_time(scenario.policy.max_batch) +
                         delay.get_mean_refresh_time(scenario.policy.max_batch),
                     std::exp(2 * delay.jitter_sigma));
  Duration turnaround{};
  const auto include_zone = [&](Duration wan_delay, std::uint32_t zone) {
    turnaround =
        std::max(turnaround,
                 2 * (wan_delay + scenario.wifi.base_delay + 3 * scenario.wifi.jitter) +
                     batch_time / (scenario.policy.cache ? 1 : get_worker_count(scenario, zone)) +
                     batch_time);
  };
  for (const SiteSettings& site : scenario.sites) {
    include_zone(site.wan_delay, site.home_zone);
  }
  for (std::uint32_t zone = 0; zone < scenario.zones.size(); ++zone) {
    if (!is_common_zone(scenario, zone)) {
      continue;
    }
    for (const SiteSettings& site : scenario.sites) {
      include_zone(site.wan_delay + scenario.zones[site.home_zone].wan.delay +
                       scenario.zones[zone].wan.delay,
                   zone);
    }
  }
  const VirtualSettings& settings = scenario.virtual_time;
  return turnaround + (settings.decoder_count > 0 ? 2 * settings.decoding_time : 0ns);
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

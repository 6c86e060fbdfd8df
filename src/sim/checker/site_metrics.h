#pragma once

#include "sim/checker/totals.h"

namespace fleetbrain::sim {

// Sets worst_site_pick_rate_fraction, mean_brain_count and mean_worker_count.
void set_zone_metrics(const RunContext& context, const Totals& totals, ZoneMetrics& metrics);
void set_rollout_metrics(const RunContext& context, RolloutMetrics& metrics);

}  // namespace fleetbrain::sim

#pragma once

#include "sim/checker/availability.h"
#include "sim/checker/site_check.h"

namespace fleetbrain::sim {

// An arm that no fault has touched must place each item that it has grasped.
void check_unplaced_items(const RunContext& context, const Availability& availability,
                          const SiteEvents& events, Totals& totals);

}  // namespace fleetbrain::sim

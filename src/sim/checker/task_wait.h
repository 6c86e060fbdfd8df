#pragma once

#include "sim/checker/site_check.h"

namespace fleetbrain::sim {

// Measures how long the site's tasks waited for a robot.
void measure_task_waits(const RunContext& context, const SiteEvents& events, Totals& totals);

}  // namespace fleetbrain::sim

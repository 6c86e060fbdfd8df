#pragma once

#include "sim/checker/availability.h"
#include "sim/checker/report.h"
#include "sim/checker/run_context.h"
#include "sim/checker/totals.h"

namespace fleetbrain::sim {

// Turns the totals of all shards into the report's figures, and evaluates the [expect] limits.
Report build_report(const RunContext& context, const Availability& availability, Totals totals);

}  // namespace fleetbrain::sim

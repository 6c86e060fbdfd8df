#pragma once

#include "sim/checker/pool_contexts.h"
#include "sim/checker/report.h"
#include "sim/checker/run_context.h"
#include "sim/checker/totals.h"

namespace fleetbrain::sim {

// Turns the totals of all shards into the report's figures, and evaluates the [expect] limits.
Report build_report(const RunContext& context, const PoolContexts& pools, Totals totals);

}  // namespace fleetbrain::sim

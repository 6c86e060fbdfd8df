#pragma once

#include "fleetbrain/result.h"
#include "sim/checker/report.h"
#include "sim/history/history.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// Checks P1-P8 and computes the report. The result does not depend on `thread_count`. Fails only if
// the history cannot be read or has no measured time.
Result<Report> check_history(const Scenario& scenario, const HistorySource& history,
                             unsigned thread_count = 1);

}  // namespace fleetbrain::sim

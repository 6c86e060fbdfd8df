#pragma once

#include <cstdio>

#include "fleetbrain/result.h"
#include "sim/history/history.h"
#include "sim/scenario/scenario.h"
#include "sim/world/wifi_cell.h"

namespace fleetbrain::sim {

// Runs the scenario on the production cores in virtual time. The history depends only on
// `scenario`. `thread_count` is an upper bound; a small scenario uses one thread. If `trace` is not
// null, the applied faults and the ledgers' log are written to it. `cell_factory` replaces the
// built-in contention model.
Result<> run_virtual(const Scenario& scenario, HistorySink& history, unsigned thread_count,
                     std::FILE* trace = nullptr, const WifiCellFactory& cell_factory = {});

}  // namespace fleetbrain::sim

#pragma once

#include <ostream>

#include "sim/history/history.h"

namespace fleetbrain::sim {

// Writes one JSON object a line, as docs/reference/history_format.md describes: the run's events,
// then each site's, then each robot's, each group in time order.
Result<> export_events(const HistorySource& source, std::ostream& output);

}  // namespace fleetbrain::sim

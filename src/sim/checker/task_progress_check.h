#pragma once

#include "sim/checker/site_check.h"

namespace fleetbrain::sim {

// With requires_full_recovery: once the faults and its backoff have ended, no task waits long while
// every robot that could take it is idle.
void check_task_progress(const RunContext& context, std::uint32_t site, const SiteEvents& events,
                         Totals& totals);

}  // namespace fleetbrain::sim

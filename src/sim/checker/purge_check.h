#pragma once

#include "sim/checker/site_check.h"

namespace fleetbrain::sim {

// Prepares `events` for check_site. Reads that a purge explains are removed, and the final read of
// a purged task gets its archived state.
void resolve_purged_tasks(SiteEvents& events);

// Checks that only expired tasks were purged, and that the picks before the final feed's start are
// the physical picks that it lacks. Requires check_site.
void check_purges(const RunContext& context, std::uint32_t site, const SiteEvents& events,
                  Totals& totals);

}  // namespace fleetbrain::sim

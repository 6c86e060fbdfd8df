#pragma once

#include "sim/checker/site_check.h"

namespace fleetbrain::sim {

// Checks the parts of P8 that concern bad tasks and failed grippers. Requires each task's steps in
// time order, as check_site leaves them.
void check_retries(const RunContext& context, std::uint32_t site, const SiteEvents& events,
                   Totals& totals);

}  // namespace fleetbrain::sim

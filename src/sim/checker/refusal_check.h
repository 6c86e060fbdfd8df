#pragma once

#include "sim/checker/site_check.h"

namespace fleetbrain::sim {

// Checks that a submission or a cancellation with a definite refusal has had no effect.
void check_refused_writes(const RunContext& context, std::uint32_t site, const SiteEvents& events,
                          Totals& totals);

}  // namespace fleetbrain::sim

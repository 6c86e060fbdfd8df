#pragma once

#include "sim/checker/site_check.h"

namespace fleetbrain::sim {

// Checks P9, that an attempt keeps its model version, and computes the rollouts' figures.
void check_model_versions(const RunContext& context, SiteEvents& events, Totals& totals);

}  // namespace fleetbrain::sim

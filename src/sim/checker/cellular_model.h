#pragma once

#include <vector>

#include "sim/checker/run_context.h"

namespace fleetbrain::sim {

// The times at which the robots of `site` have no cellular path: all time without [cellular].
std::vector<Interval> list_cellular_outages(const RunContext& context, std::uint32_t site);

// Whether the cellular path meets the assumptions of P4 for all robots of `site` at once, at their
// minimum rate and size. One with a byte budget does not, because that can be spent.
bool can_cellular_carry_site(const RunContext& context, std::uint32_t site);

}  // namespace fleetbrain::sim

#pragma once

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Each of `count` rounds lists the site's tasks in a random open state, cancels the first, and
// records the response as a ResolveEvent.
Procedure plan_cancellations(OperatorContext& context, std::uint32_t site, std::uint32_t count);

}  // namespace fleetbrain::sim

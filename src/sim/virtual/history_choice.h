#pragma once

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Returns one round: waits, and runs `ledger choose` for the site's current history if that has a
// leader and has suspended a former replica.
Procedure plan_history_choice(OperatorContext& context, std::uint32_t site);

}  // namespace fleetbrain::sim

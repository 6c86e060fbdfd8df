#pragma once

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Waits a random time for the robots' reports, and then resumes the site. It accepts the robots
// that the status still lists, and those whose journals the operator knows to be rolled back.
Procedure plan_resumption(OperatorContext& context, std::uint32_t site);

}  // namespace fleetbrain::sim

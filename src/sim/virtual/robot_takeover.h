#pragma once

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// An operator takes the fault's robot over and steers it at random. At times it falls silent, the
// robot restarts, or a second operator takes the robot. After the fault's duration it is released.
Procedure plan_takeover(OperatorContext& context, std::uint32_t fault_index);
// Never ends. Releases the fault's robot whenever a ledger reset has brought its takeover back.
Procedure plan_late_release(OperatorContext& context, std::uint32_t fault_index);

}  // namespace fleetbrain::sim

#pragma once

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// An operator takes the fault's robot over and steers it at random. At times it falls silent, the
// robot restarts, or a second operator takes the robot. After the fault's duration it is released.
Procedure plan_takeover(OperatorContext& context, std::uint32_t fault_index);

}  // namespace fleetbrain::sim

#pragma once

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Disables `robot`, an index into list_robots, and reboots it with the revoked key. It is a
// violation if that boot runs a chunk. After `duration` the robot is enrolled with a new key.
Procedure plan_key_revocation(OperatorContext& context, std::uint32_t robot, Duration duration);

}  // namespace fleetbrain::sim

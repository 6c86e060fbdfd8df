#pragma once

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Disables `robot`, an index into list_robots, and reboots it with the revoked key. It is a
// violation if that boot runs a chunk. After `duration` the robot is enrolled with a new key.
Procedure plan_key_revocation(OperatorContext& context, std::uint32_t robot, Duration duration);

// Enrolls the site's robots with new keys again, because a reset can have erased their enrollment.
ProcedureStep repeat_enrollments(OperatorContext& context, std::uint32_t site);

}  // namespace fleetbrain::sim

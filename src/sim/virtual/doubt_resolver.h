#pragma once

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Appends one round to `procedure`, which must not move until it is empty: lists the site's tasks
// in doubt, and resolves each as `picked` if its item has moved, and as `queued` otherwise. It is a
// violation if a requeue is confirmed while a robot still holds a permit for an earlier attempt.
void plan_doubt_resolution(OperatorContext& context, std::uint32_t site, Procedure& procedure);

}  // namespace fleetbrain::sim

#pragma once

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Appends one round to `procedure`, which must not move until it is empty: lists the site's failed
// tasks, sends the retry of each twice, and records each response as a ResolveEvent.
void plan_task_retries(OperatorContext& context, std::uint32_t site, Procedure& procedure);

}  // namespace fleetbrain::sim

#pragma once

#include <string_view>

#include "fleetbrain/result.h"
#include "ledger/leader/leader_context.h"

namespace fleetbrain {

// Fails if no robot can boot in `pool`.
Result<> check_boot_pool(const LeaderContext& context, std::string_view pool);

}  // namespace fleetbrain

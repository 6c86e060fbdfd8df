#pragma once

#include <functional>
#include <optional>

#include "sim/virtual/ledger_shard.h"

namespace fleetbrain::sim {

// The argument is std::nullopt if the connection was refused.
using ApiResponseCallback = std::function<void(const std::optional<HttpResponse>& response)>;

// Sends `request` from a client in lane 0 to the API of `brain` or of its clone. `callback` runs in
// lane 0, or never if the process ends before it answers.
void send_api_request(LedgerShard& shard, Random& random, std::uint32_t brain, HttpRequest request,
                      ApiResponseCallback callback);

}  // namespace fleetbrain::sim

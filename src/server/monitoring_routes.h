#pragma once

#include <functional>

#include "api/api_handler.h"
#include "server/server_status.h"

namespace fleetbrain {

// Adds GET /healthz, /readyz, /metrics and /v1/brain.
void add_monitoring_routes(ApiHandler& api, const std::function<ServerStatus()>& get_status);

}  // namespace fleetbrain

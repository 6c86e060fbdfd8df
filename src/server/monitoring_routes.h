#pragma once

#include <functional>

#include "api/api_handler.h"
#include "server/server_status.h"

namespace fleetbrain {

// Adds a route without parameters that is answered at once.
void add_immediate_route(ApiHandler& api, std::string method, std::string path,
                         std::optional<ApiRole> role, std::function<HttpResponse()> make_response);

// Adds GET /healthz, /readyz, /metrics and /v1/brain.
void add_monitoring_routes(ApiHandler& api, const std::function<ServerStatus()>& get_status);

}  // namespace fleetbrain

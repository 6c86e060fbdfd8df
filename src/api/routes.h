#pragma once

#include <functional>

#include "api/api_handler.h"

// The built-in routes, which ApiHandler's constructor registers.
namespace fleetbrain {

void add_task_routes(ApiHandler& api);
void add_pick_routes(ApiHandler& api);
void add_status_routes(ApiHandler& api);
void add_robot_routes(ApiHandler& api);
void add_dashboard_routes(ApiHandler& api);
void add_ledger_routes(ApiHandler& api);
void add_resume_route(ApiHandler& api);

inline RouteHandler bind_api(ApiHandler& api,
                             Result<> (*handler)(ApiHandler&, const RouteRequest&, HttpCallback)) {
  return std::bind_front(handler, std::ref(api));
}

}  // namespace fleetbrain

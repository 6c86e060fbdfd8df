#pragma once

#include <functional>

#include "api/api_handler.h"

// The built-in routes, which ApiHandler's constructor registers.
namespace fleetbrain {

void add_task_routes(ApiHandler& api);
void add_group_routes(ApiHandler& api);
void add_resolutions_route(ApiHandler& api);
void add_pick_routes(ApiHandler& api);
void add_status_routes(ApiHandler& api);
void add_model_routes(ApiHandler& api);
void add_robot_routes(ApiHandler& api);
void add_takeover_routes(ApiHandler& api);
void add_timing_routes(ApiHandler& api);
void add_dashboard_routes(ApiHandler& api);
void add_ledger_routes(ApiHandler& api);
void add_resume_route(ApiHandler& api);
void add_audit_routes(ApiHandler& api);
void add_retention_routes(ApiHandler& api);

HttpResponse render_task_page(const proto::LedgerResponse& response);
HttpResponse render_robot(const proto::LedgerResponse& response);

// Wraps the handler of an action that is no ledger command. After a successful response, the audit
// entry goes to the route's site, or to every site if it has none. A `target` replaces the entry's.
RouteHandler record_after_success(ApiHandler& api, RouteHandler handler, std::string target = {});

inline RouteHandler bind_api(ApiHandler& api,
                             Result<> (*handler)(ApiHandler&, const RouteRequest&, HttpCallback)) {
  return std::bind_front(handler, std::ref(api));
}

}  // namespace fleetbrain

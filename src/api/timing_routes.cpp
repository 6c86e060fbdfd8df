#include "api/routes.h"
#include "api/timing_json.h"

namespace fleetbrain {
namespace {

Result<> get_task_trace(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_get_task()->set_id(request.parameters.at("id"));
  api.call_ledger(request.now, std::move(call), std::move(callback),
                  [](const proto::LedgerResponse& response) {
                    JsonWriter writer;
                    write_task_trace(writer, response.task());
                    return make_json_response(200, writer.finish_text());
                  });
  return {};
}

Result<> get_site_timings(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_get_site_status()->set_includes_timings(true);
  api.call_ledger(request.now, std::move(call), std::move(callback),
                  [&api](const proto::LedgerResponse& response) {
                    JsonWriter writer;
                    write_site_timings(writer, response.site_status(), api.get_config());
                    return make_json_response(200, writer.finish_text());
                  });
  return {};
}

}  // namespace

void add_timing_routes(ApiHandler& api) {
  api.add_route({"GET", "/v1/sites/{site}/tasks/{id}/trace", ApiRole::kRead, /*query_names=*/{},
                 bind_api(api, get_task_trace)});
  api.add_route({"GET", "/v1/sites/{site}/timings", ApiRole::kRead, /*query_names=*/{},
                 bind_api(api, get_site_timings)});
}

}  // namespace fleetbrain

#include "api/request_input.h"
#include "api/routes.h"
#include "api/task_json.h"
#include "ledger/state/task_retention.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

Result<> read_expired_tasks(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto client_time_s = read_integer_parameter(request, "now", 0, UINT32_MAX);
  RETURN_IF_ERROR(client_time_s);
  proto::LedgerRequest call = make_site_request(request);
  proto::ListExpiredTasksRequest& list = *call.mutable_list_expired_tasks();
  list.set_after_id(std::string(find_parameter(request, "after").value_or("")));
  if (const std::optional<std::uint32_t> time_s = *client_time_s) {
    list.set_client_time_ms(*time_s * 1s / 1ms);
  }
  api.call_ledger(request.now, std::move(call), std::move(callback), render_task_page);
  return {};
}

HttpResponse render_purged_count(const proto::LedgerResponse& response) {
  JsonWriter writer;
  writer.begin_object().add_number("purged", response.purged_task_count()).end_object();
  return make_json_response(200, writer.finish_text());
}

Result<> purge_expired_tasks(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const Result<nlohmann::json> body = parse_json_body(request.http.body);
  RETURN_IF_ERROR(body);
  RETURN_IF_ERROR(check_fields(*body, {}, {"ids"}));
  const nlohmann::json ids = body->value("ids", nlohmann::json());
  if (!ids.is_array() || ids.empty() || ids.size() > kMaxPurgeSize) {
    return Error{fmt::format("ids must be an array of 1 to {} task ids, got {}", kMaxPurgeSize,
                             quote_value(ids))};
  }
  proto::LedgerRequest call = make_site_request(request);
  for (const nlohmann::json& id : ids) {
    if (!id.is_string() || id.get_ref<const std::string&>().size() > kMaxTaskIdBytes) {
      return Error{fmt::format("ids must hold task ids, got {}", quote_value(id))};
    }
    call.mutable_purge_tasks()->add_ids(id.get<std::string>());
  }
  // The archive has the ids. Without them, the requests of one minute share an entry.
  call.mutable_audit_entry()->clear_request();
  api.call_ledger(request.now, std::move(call), std::move(callback), render_purged_count);
  return {};
}

}  // namespace

void add_retention_routes(ApiHandler& api) {
  const std::string path = "/v1/sites/{site}/expired-tasks";
  api.add_route({"GET", path, ApiRole::kRead, {"after", "now"}, bind_api(api, read_expired_tasks)});
  api.add_route({"POST", path + "/purge", ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, purge_expired_tasks), "task.purge"});
}

}  // namespace fleetbrain

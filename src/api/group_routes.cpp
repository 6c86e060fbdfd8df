#include "api/request_input.h"
#include "api/routes.h"
#include "api/task_json.h"
#include "ledger/state/responses.h"
#include "ledger/state/task_table.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

HttpResponse render_group(const std::string& name, const proto::LedgerResponse& response) {
  JsonWriter writer;
  writer.begin_object().add_string("group", name).begin_object("tasks");
  std::uint64_t total_count = 0;
  std::uint64_t open_count = 0;
  for (int index = 0; index < response.group().task_counts_size(); ++index) {
    const auto state = static_cast<proto::TaskState>(index);
    const std::uint64_t task_count = response.group().task_counts(index);
    writer.add_number(get_task_state_name(state), task_count);
    total_count += task_count;
    open_count += is_open(state) ? task_count : 0;
  }
  writer.end_object().add_number("total", total_count).add_number("open", open_count).end_object();
  return make_json_response(200, writer.finish_text());
}

Result<> get_group(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const std::string& name = request.parameters.at("group");
  RETURN_IF_ERROR(validate_identifier("group", name));
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_get_group()->set_group(name);
  api.call_ledger(request.now, std::move(call), std::move(callback),
                  std::bind_front(render_group, name));
  return {};
}

HttpResponse make_partial_cancellation_problem(std::string_view cause) {
  return make_problem_response(
      503, fmt::format("only a part of the group is cancelled; send the same request again ({})",
                       cause));
}

void cancel_group_slices(LedgerClient& ledger, BrainTime now, const proto::LedgerRequest& call,
                         HttpCallback callback) {
  auto handle_response = [&ledger, now, next_call = call, callback = std::move(callback)](
                             BrainTime time, const proto::LedgerResponse& response) mutable {
    if (!is_ok(response)) {
      const bool is_partial = !next_call.cancel_group().after_id().empty();
      callback(time, is_partial ? make_partial_cancellation_problem(response.error_message())
                                : make_problem_response(response));
    } else if (response.group().next_id().empty()) {
      callback(time, render_group(next_call.cancel_group().group(), response));
    } else if (time - now > kLedgerTimeout) {
      // This brain was paused, and the client may have completed the cancellation on another.
      callback(time, make_partial_cancellation_problem("this brain was delayed"));
    } else {
      next_call.mutable_cancel_group()->set_after_id(response.group().next_id());
      cancel_group_slices(ledger, time, next_call, std::move(callback));
    }
  };
  ledger.submit_request(now, call, kLedgerTimeout, std::move(handle_response));
}

Result<> cancel_group(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const std::string& name = request.parameters.at("group");
  RETURN_IF_ERROR(validate_identifier("group", name));
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_cancel_group()->set_group(name);
  cancel_group_slices(api.get_ledger(), request.now, call, std::move(callback));
  return {};
}

}  // namespace

void add_group_routes(ApiHandler& api) {
  const std::string path = "/v1/sites/{site}/groups/{group}";
  api.add_route({"GET", path, ApiRole::kRead, /*query_names=*/{}, bind_api(api, get_group)});
  api.add_route({"POST", path + "/cancel", ApiRole::kSubmit, /*query_names=*/{},
                 bind_api(api, cancel_group), "group.cancel"});
}

}  // namespace fleetbrain

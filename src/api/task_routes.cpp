#include "api/request_input.h"
#include "api/routes.h"
#include "api/task_json.h"
#include "config/pools.h"
#include "ledger/state/responses.h"
#include "ledger/state/task_submission.h"
#include "ledger/state/task_table.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kDefaultTaskPageSize = 100;

HttpResponse render_task(const proto::LedgerResponse& response) {
  JsonWriter writer;
  write_task(writer, response.task());
  return make_json_response(200, writer.finish_text());
}

HttpResponse render_submit_result(std::string_view task_id, const proto::SubmitResult& result) {
  if (!result.error_message().empty()) {
    return make_problem_response(get_http_status(result), result.error_message());
  }
  JsonWriter writer;
  write_submit_result(writer, task_id, result);
  return make_json_response(get_http_status(result), writer.finish_text());
}

HttpResponse render_submit_results(const std::vector<std::string>& task_ids,
                                   const proto::SubmitReply& reply) {
  JsonWriter writer;
  writer.begin_object().begin_array("results");
  for (int index = 0; index < reply.results_size(); ++index) {
    write_submit_result(writer, task_ids[index], reply.results(index));
  }
  return make_json_response(200, writer.end_array().end_object().finish_text());
}

// Without named pools, such a label is an ordinary one.
Result<> check_pool_label(const ClusterConfig& config, const proto::Task& task) {
  if (!config.has_named_pools()) {
    return {};
  }
  const std::vector<std::string_view> names = list_labelled_pools(task.labels());
  if (names.size() > 1) {
    return Error{fmt::format("task id={}: its labels name {} pools, and a robot has one", task.id(),
                             names.size())};
  }
  if (const auto pool = resolve_pool_name(config, names.empty() ? kDefaultPoolName : names[0]);
      !pool) {
    return Error{fmt::format("task id={}: {}", task.id(), pool.error().message)};
  }
  return {};
}

Result<> submit_tasks(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  Result<Submission> submission = parse_submission(request.http.body);
  RETURN_IF_ERROR(submission);
  std::vector<std::string> task_ids;
  for (const proto::Task& task : submission->request.tasks()) {
    RETURN_IF_ERROR(check_pool_label(api.get_config(), task));
    task_ids.push_back(task.id());
  }
  proto::LedgerRequest call = make_site_request(request);
  const bool is_extended = std::ranges::any_of(submission->request.tasks(), is_extended_task);
  *(is_extended ? call.mutable_submit_extended_tasks() : call.mutable_submit_tasks()) =
      std::move(submission->request);
  api.call_ledger(request.now, std::move(call), std::move(callback),
                  [task_ids = std::move(task_ids),
                   is_bulk = submission->is_bulk](const proto::LedgerResponse& response) {
                    const proto::SubmitReply& reply = response.submit_reply();
                    if (reply.results_size() != std::ssize(task_ids)) {
                      return make_problem_response(503, "the leader's reply is incomplete");
                    }
                    return is_bulk ? render_submit_results(task_ids, reply)
                                   : render_submit_result(task_ids[0], reply.results(0));
                  });
  return {};
}

Result<> get_task(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_get_task()->set_id(request.parameters.at("id"));
  api.call_ledger(request.now, std::move(call), std::move(callback), render_task);
  return {};
}

Result<> list_tasks(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  // An empty name is an error, and not the absence of a filter.
  const auto entry = request.parameters.find("group");
  const std::string* group = entry != request.parameters.end() ? &entry->second : nullptr;
  proto::ListTasksRequest& list =
      *(group ? call.mutable_list_group_tasks() : call.mutable_list_tasks());
  if (group) {
    RETURN_IF_ERROR(validate_identifier("group", *group));
    list.set_group(*group);
  }
  if (const std::optional<std::string_view> state = find_parameter(request, "state")) {
    std::vector<std::string_view> filters(kTaskStateNames.begin(), kTaskStateNames.end());
    filters.emplace_back("alarm");
    const Result<std::size_t> index = parse_keyword("state", *state, filters);
    RETURN_IF_ERROR(index);
    if (*index < kTaskStateNames.size()) {
      list.set_state(static_cast<proto::TaskState>(*index));
    } else {
      list.set_has_alarm(true);
    }
  }
  const auto limit = read_integer_parameter(request, "limit", 1, TaskTable::kMaxPageSize);
  RETURN_IF_ERROR(limit);
  list.set_limit(limit->value_or(kDefaultTaskPageSize));
  list.set_after_id(std::string(find_parameter(request, "after").value_or("")));
  api.call_ledger(request.now, std::move(call), std::move(callback), render_task_page);
  return {};
}

Result<> cancel_task(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_cancel_task()->set_id(request.parameters.at("id"));
  api.call_ledger(request.now, std::move(call), std::move(callback), render_task);
  return {};
}

Result<> retry_task(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const Result<proto::RetryRequest> retry = parse_retry(request.http.body);
  RETURN_IF_ERROR(retry);
  proto::LedgerRequest call = make_site_request(request);
  (*call.mutable_retry_task() = *retry).set_id(request.parameters.at("id"));
  api.call_ledger(request.now, std::move(call), std::move(callback), render_task);
  return {};
}

Result<> set_task_priority(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const Result<proto::PriorityRequest> change = parse_priority_change(request.http.body);
  RETURN_IF_ERROR(change);
  proto::LedgerRequest call = make_site_request(request);
  (*call.mutable_set_task_priority() = *change).set_id(request.parameters.at("id"));
  call.mutable_set_task_priority()->set_lacks_key(request.write_id.empty());
  api.call_ledger(request.now, std::move(call), std::move(callback), render_task);
  return {};
}

Result<> resolve_task(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  Result<proto::ResolveRequest> resolution = parse_resolution(request.http.body);
  RETURN_IF_ERROR(resolution);
  resolution->set_id(request.parameters.at("id"));
  proto::LedgerRequest call = make_site_request(request);
  *call.mutable_resolve_task() = std::move(*resolution);
  api.call_ledger(request.now, std::move(call), std::move(callback), render_task);
  return {};
}

}  // namespace

HttpResponse render_task_page(const proto::LedgerResponse& response) {
  JsonWriter writer;
  writer.begin_object().begin_array("tasks");
  for (const proto::Task& task : response.task_page().tasks()) {
    write_task(writer, task);
  }
  writer.end_array().add_string_or_null("next", response.task_page().next_id()).end_object();
  return make_json_response(200, writer.finish_text());
}

void add_task_routes(ApiHandler& api) {
  const std::string tasks = "/v1/sites/{site}/tasks";
  api.add_route({"POST", tasks, ApiRole::kSubmit, {}, bind_api(api, submit_tasks)});
  api.add_route({"GET",
                 tasks,
                 ApiRole::kRead,
                 {"state", "after", "limit", "group"},
                 bind_api(api, list_tasks)});
  api.add_route({"GET", tasks + "/{id}", ApiRole::kRead, {}, bind_api(api, get_task)});
  api.add_route({"POST", tasks + "/{id}/cancel", ApiRole::kSubmit, /*query_names=*/{},
                 bind_api(api, cancel_task), "task.cancel"});
  api.add_route({"POST", tasks + "/{id}/retry", ApiRole::kSubmit, /*query_names=*/{},
                 bind_api(api, retry_task), "task.retry"});
  api.add_route({"POST", tasks + "/{id}/priority", ApiRole::kSubmit, /*query_names=*/{},
                 bind_api(api, set_task_priority), "task.priority"});
  api.add_route({"POST", tasks + "/{id}/resolve", ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, resolve_task), "task.resolve"});
}

}  // namespace fleetbrain

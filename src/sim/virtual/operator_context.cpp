#include "sim/virtual/operator_context.h"

#include <fmt/core.h>

#include "sim/virtual/api_connection.h"
#include "sim/world/api_caller.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kRetryDelay = 50ms;

struct PendingRequest {
  OperatorRequest request;
  Duration deadline;
  std::optional<HttpResponse> response;
};

std::shared_ptr<PendingRequest> send_request(OperatorContext& context, std::uint32_t site,
                                             const OperatorRequest& request) {
  auto pending =
      std::make_shared<PendingRequest>(PendingRequest{request, context.get_time() + kHttpTimeout});
  const IndexRange home = get_zone_brains(context.scenario, context.scenario.sites[site].home_zone);
  const auto brain = static_cast<std::uint32_t>(home.first + context.random.draw_index(home.count));
  send_api_request(context.ledger, context.random, brain,
                   {request.body.is_null() ? "GET" : "POST",
                    "/v1/sites/" + context.scenario.sites[site].name + request.path,
                    {{"Authorization", fmt::format("Bearer {}", kVirtualApiToken)}},
                    request.body.is_null() ? "" : request.body.dump()},
                   [pending](const std::optional<HttpResponse>& response) {
                     pending->response = response.value_or(HttpResponse{0});
                   });
  return pending;
}

}  // namespace

bool advance_procedure(Procedure& procedure) {
  while (!procedure.empty() && procedure.front()()) {
    procedure.pop_front();
  }
  return procedure.empty();
}

ProcedureStep OperatorContext::repeat_request(std::uint32_t site,
                                              std::function<OperatorRequest()> make_request,
                                              ResponseHandler handle_response) {
  return [this, site, make_request = std::move(make_request),
          handle_response = std::move(handle_response), pending = std::shared_ptr<PendingRequest>(),
          write_token = std::shared_ptr<bool>(), retry_time = Duration{}]() mutable {
    if (!pending && get_time() >= retry_time) {
      pending = send_request(*this, site, make_request());
      write_token = pending->request.body.is_null() ? nullptr : pending_write_token;
    }
    if (!pending || (!pending->response && get_time() < pending->deadline)) {
      return false;
    }
    const HttpResponse response = pending->response.value_or(HttpResponse{0});
    if (!pending->request.body.is_null()) {
      write_token.reset();
      ledger.get_context().write_trace(
          get_time(),
          fmt::format("operator site={} POST {} {}: status={} {:.160}", site, pending->request.path,
                      pending->request.body.dump(), response.status, response.body));
    }
    pending.reset();
    retry_time = get_time() + kRetryDelay;
    return handle_response(response);
  };
}

ProcedureStep OperatorContext::send_task_action(const char* action,
                                                const std::shared_ptr<ResolveEvent>& event) {
  return repeat_request(
      event->site,
      [this, action, event] {
        event->time = get_time();
        return OperatorRequest{fmt::format("/tasks/{}/{}", event->task_id, action),
                               {{"attempt", event->attempt}}};
      },
      [this, event](const HttpResponse& response) {
        event->latency = get_time() - event->time;
        event->status = static_cast<std::uint32_t>(response.status);
        history.record_event(*event);
        return true;
      });
}

void OperatorContext::plan_task_round(std::uint32_t site, const char* state, Procedure& procedure,
                                      std::function<void(const nlohmann::json& task)> handle_task) {
  constexpr Duration kRoundInterval = 200ms;
  procedure.push_back(wait_for(kRoundInterval));
  procedure.push_back(repeat_request(
      site, [state] { return OperatorRequest{fmt::format("/tasks?state={}", state)}; },
      [handle_task = std::move(handle_task)](const HttpResponse& response) {
        if (response.status == 200) {
          const nlohmann::json page = nlohmann::json::parse(response.body);
          for (const nlohmann::json& task : page.at("tasks")) {
            handle_task(task);
          }
        }
        return true;
      }));
}

ProcedureStep OperatorContext::wait_for(Duration duration) const {
  return [this, duration, end_time = Duration::max()]() mutable {
    end_time = std::min(end_time, get_time() + duration);
    return get_time() >= end_time;
  };
}

void OperatorContext::report_violation(const char* promise, std::string message) const {
  history.record_event(ViolationEvent{get_time(), promise, std::move(message)});
}

}  // namespace fleetbrain::sim

#include "sim/virtual/doubt_resolver.h"

#include <fmt/core.h>

namespace fleetbrain::sim {
namespace {

constexpr Duration kRoundInterval = 200ms;

ProcedureStep resolve_task(OperatorContext& context, std::uint32_t site,
                           const nlohmann::json& task) {
  const auto event = std::make_shared<ResolveEvent>(
      ResolveEvent{.site = site, .task_id = task.at("id"), .attempt = task.at("attempt")});
  const auto make_request = [&context, event] {
    event->time = context.get_time();
    const bool has_moved = context.fleet.has_moved_item(event->time, event->site, event->task_id);
    event->resolution = has_moved ? TaskState::kPicked : TaskState::kQueued;
    return OperatorRequest{
        fmt::format("/tasks/{}/resolve", event->task_id),
        {{"resolution", has_moved ? "picked" : "queued"}, {"attempt", event->attempt}}};
  };
  return context.repeat_request(
      site, make_request, [&context, event](const HttpResponse& response) {
        const Duration now = context.get_time();
        event->latency = now - event->time;
        event->status = static_cast<std::uint32_t>(response.status);
        context.history.record_event(*event);
        if (response.status == 200 && event->resolution == TaskState::kQueued &&
            context.fleet.holds_permit(now, event->site, event->task_id, event->attempt)) {
          context.report_violation(
              "P3",
              fmt::format("site={} requeued task={} attempt={} while a robot held a valid permit",
                          event->site, event->task_id, event->attempt));
        }
        return true;
      });
}

}  // namespace

void plan_doubt_resolution(OperatorContext& context, std::uint32_t site, Procedure& procedure) {
  procedure.push_back(context.wait_for(kRoundInterval));
  procedure.push_back(context.repeat_request(
      site, [] { return OperatorRequest{"/tasks?state=in_doubt"}; },
      [&context, site, &procedure](const HttpResponse& response) {
        if (response.status == 200) {
          const nlohmann::json page = nlohmann::json::parse(response.body);
          for (const nlohmann::json& task : page.at("tasks")) {
            procedure.push_back(resolve_task(context, site, task));
          }
        }
        return true;
      }));
}

}  // namespace fleetbrain::sim

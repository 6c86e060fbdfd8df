#include "sim/virtual/doubt_resolver.h"

#include <fmt/core.h>

namespace fleetbrain::sim {
namespace {

ProcedureStep resolve_task(OperatorContext& context, std::uint32_t site,
                           const nlohmann::json& task) {
  const auto event = std::make_shared<ResolveEvent>(
      ResolveEvent{.site = site, .task_id = task.at("id"), .attempt = task.at("attempt")});
  const auto is_abandoned = std::make_shared<bool>();
  const auto make_request = [&context, event, is_abandoned] {
    event->time = context.get_time();
    const bool has_moved = context.fleet.has_moved_item(event->time, event->site, event->task_id);
    const auto [resolution, name] = has_moved       ? std::pair(TaskState::kPicked, "picked")
                                    : *is_abandoned ? std::pair(TaskState::kFailed, "failed")
                                                    : std::pair(TaskState::kQueued, "queued");
    event->resolution = resolution;
    return OperatorRequest{fmt::format("/tasks/{}/resolve", event->task_id),
                           {{"resolution", name}, {"attempt", event->attempt}}};
  };
  return context.repeat_request(
      site, make_request, [&context, event, is_abandoned](const HttpResponse& response) {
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
        // A task whose payload a restore has erased can be requeued only by its submitter.
        *is_abandoned =
            response.status == 409 && response.body.find("submit it again") != std::string::npos;
        return !*is_abandoned;
      });
}

}  // namespace

void plan_doubt_resolution(OperatorContext& context, std::uint32_t site, Procedure& procedure) {
  context.plan_task_round(site, "in_doubt", procedure,
                          [&context, site, &procedure](const nlohmann::json& task) {
                            procedure.push_back(resolve_task(context, site, task));
                          });
}

}  // namespace fleetbrain::sim

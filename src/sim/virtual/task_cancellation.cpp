#include "sim/virtual/task_cancellation.h"

#include <fmt/core.h>

#include <array>

namespace fleetbrain::sim {

Procedure plan_cancellations(OperatorContext& context, std::uint32_t site, std::uint32_t count) {
  constexpr Duration kCancellationInterval = 200ms;
  const auto event = std::make_shared<ResolveEvent>(
      ResolveEvent{.site = site, .resolution = TaskState::kCancelled});
  const ProcedureStep select_task = context.repeat_request(
      site,
      [&context] {
        constexpr std::array kStates = {"queued", "assigned", "assigned", "started", "in_doubt"};
        return OperatorRequest{fmt::format("/tasks?limit=1&state={}",
                                           kStates.at(context.random.draw_index(kStates.size())))};
      },
      [event](const HttpResponse& response) {
        const nlohmann::json tasks = response.status == 200
                                         ? nlohmann::json::parse(response.body).at("tasks")
                                         : nlohmann::json::array();
        event->task_id = tasks.empty() ? "" : tasks[0].at("id");
        return true;
      });
  const ProcedureStep cancel_task = context.send_task_action("cancel", event);
  const Procedure round{context.wait_for(kCancellationInterval), select_task,
                        [=] { return event->task_id.empty() || cancel_task(); }};
  return {[round, count, steps = round]() mutable {
    if (advance_procedure(steps)) {
      steps = round;
      --count;
    }
    return count == 0;
  }};
}

}  // namespace fleetbrain::sim

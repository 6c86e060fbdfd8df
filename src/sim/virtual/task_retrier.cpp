#include "sim/virtual/task_retrier.h"

namespace fleetbrain::sim {

void plan_task_retries(OperatorContext& context, std::uint32_t site, Procedure& procedure) {
  context.plan_task_round(
      site, "failed", procedure, [&context, site, &procedure](const nlohmann::json& task) {
        const auto event =
            std::make_shared<ResolveEvent>(ResolveEvent{.site = site,
                                                        .task_id = task.at("id"),
                                                        .attempt = task.at("attempt"),
                                                        .resolution = kRetryResolution});
        procedure.insert(procedure.end(), 2, context.send_task_action("retry", event));
      });
}

}  // namespace fleetbrain::sim

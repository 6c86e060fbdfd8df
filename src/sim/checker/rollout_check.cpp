#include "sim/checker/rollout_check.h"

#include <fmt/format.h>

#include <algorithm>

namespace fleetbrain::sim {
namespace {

bool must_stop(const RolloutSettings& rollout) {
  return rollout.effect && rollout.min_attempt_count > 0;
}

}  // namespace

void check_rollout_outcomes(const RunContext& context, Totals& totals) {
  for (const RolloutEvent& event : context.rollouts) {
    if (const RolloutSettings& rollout = context.scenario->rollouts.at(event.rollout);
        must_stop(rollout) && event.state == "complete") {
      totals.add_violation(
          {.time = event.time,
           .promise = "P8",
           .message = fmt::format("the rollout of version {}, which fails every task, is complete",
                                  rollout.version)});
    }
  }
}

void check_version_quarantines(const RobotHistory& robot, Totals& totals) {
  const auto is_own_fault = [&](const AppliedFault& applied) {
    return applied.fault->kind == FaultKind::kBadInput && applied.includes_robot(robot.robot);
  };
  if (std::ranges::none_of(robot.context.scenario->rollouts, must_stop) ||
      std::ranges::any_of(robot.context.faults, is_own_fault)) {
    return;
  }
  if (const auto reply =
          std::ranges::find(robot.events.replies, kQuarantinedReason, &ReplyEvent::go_local_reason);
      reply != robot.events.replies.end()) {
    robot.report_violation(totals, reply->time, "P8",
                           "is quarantined for the failure of a model version");
  }
}

}  // namespace fleetbrain::sim

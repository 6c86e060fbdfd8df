#include "sim/checker/model_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "support/common/default_name.h"

namespace fleetbrain::sim {
namespace {

// Whether the scenario can make the batches of `version` fail, hang or slow down before `time`.
bool can_version_fail(const RunContext& context, const std::string& version, Duration time) {
  using enum FaultKind;
  const Scenario& scenario = *context.scenario;
  const auto rollout = std::ranges::find(scenario.rollouts, version, &RolloutSettings::version);
  if (rollout == scenario.rollouts.end()) {
    return false;
  }
  const SimulatedPolicyConfig& delay = get_pool_policy(scenario, rollout->pool).delay;
  return rollout->effect || rollout->batch_time_factor > 1 ||
         (delay.stall_probability > 0 &&
          delay.stall > get_pool_control(scenario, rollout->pool).horizon / 5) ||
         std::ranges::any_of(context.faults, [&](const AppliedFault& applied) {
           const Fault& fault = *applied.fault;
           return applied.interval.start <= time &&
                  (fault.kind == kBadInput || fault.kind == kBrainSlow ||
                   (fault.kind == kBadTasks && fault.defect == TaskDefect::kRefused));
         });
}

void count_rollouts(const std::vector<RolloutEvent>& events, RolloutMetrics& metrics) {
  const auto count_versions = [&](const auto& matches) {
    std::set<std::string> versions;
    for (const RolloutEvent& event : events) {
      if (matches(event)) {
        versions.insert(event.version);
      }
    }
    return versions.size();
  };
  metrics.rollouts_completed +=
      count_versions([](const RolloutEvent& event) { return event.state == "complete"; });
  metrics.rollouts_rolled_back +=
      count_versions([](const RolloutEvent& event) { return event.state == "rolled_back"; });
  metrics.rollouts_stopped +=
      count_versions([](const RolloutEvent& event) { return !event.stop_reason.empty(); });
}

}  // namespace

void check_model_versions(const RunContext& context, SiteEvents& events, Totals& totals) {
  count_rollouts(events.rollouts, totals.rollouts);
  const auto get_attempt = [](const ModelEvent& event) {
    return std::tie(event.task_id, event.attempt, event.robot_id, event.boot_count);
  };
  std::ranges::sort(events.models, {}, [&](const ModelEvent& event) {
    return std::pair(get_attempt(event), event.time);
  });
  const ModelEvent* previous = nullptr;
  for (const ModelEvent& event : events.models) {
    if (previous == nullptr || get_attempt(*previous) != get_attempt(event)) {
      totals.rollouts.new_version_attempts += event.version != kDefaultName ? 1 : 0;
    } else {
      ++totals.rollouts.in_task_version_changes;
      const bool follows_reset = std::ranges::any_of(
          events.resets, [&](const LedgerResetEvent& reset) { return reset.time <= event.time; });
      if (!follows_reset && !can_version_fail(context, previous->version, event.time)) {
        totals.add_violation(make_step_violation(
            *context.scenario, "P9",
            {event.time, event.site, event.robot_id, event.task_id, event.attempt},
            fmt::format("got a chunk of version {} after one of version {}", event.version,
                        previous->version)));
      }
    }
    previous = &event;
  }
}

}  // namespace fleetbrain::sim

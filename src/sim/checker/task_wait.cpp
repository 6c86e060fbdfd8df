#include "sim/checker/task_wait.h"

namespace fleetbrain::sim {
namespace {

// nullptr if no event satisfies `predicate`.
template <typename T>
const T* find_earliest(const std::vector<T>& events, const auto& predicate) {
  const T* earliest = nullptr;
  for (const T& event : events) {
    if (predicate(event) && (earliest == nullptr || event.time < earliest->time)) {
      earliest = &event;
    }
  }
  return earliest;
}

// Returns the time of the grasp itself if the history shows no activation for it.
Duration find_activation_time(const FleetActivity& fleet, const PickEvent& grasp) {
  auto [entry, end] = fleet.robot_indices.equal_range({grasp.site, grasp.robot_id});
  for (; entry != end; ++entry) {
    // A failed grasp ends its period.
    const ActivePeriod* period =
        fleet.robots.at(entry->second).find_active_period(grasp.time - 1ns);
    if (period != nullptr && period->task_id == grasp.task_id) {
      return period->interval.start;
    }
  }
  return grasp.time;
}

}  // namespace

void measure_task_waits(const RunContext& context, const SiteEvents& events, Totals& totals) {
  for (const auto& [task_id, task] : events.tasks) {
    const SubmitEvent* submit = find_earliest(task.submits, [](const SubmitEvent& event) {
      return event.result != SubmitResult::kUnknown && event.result != SubmitResult::kRejected;
    });
    if (submit == nullptr || submit->pinned_robot_id >= 0 ||
        !context.measured.contains_time(submit->time)) {
      continue;
    }
    const PickEvent* grasp = find_earliest(task.steps, [](const PickEvent& event) {
      return event.step == PickStep::kGrasp || event.step == PickStep::kFailedGrasp;
    });
    const Duration end =
        grasp != nullptr ? find_activation_time(context.activity, *grasp) : context.get_end_time();
    totals.task_wait.add_sample(end - submit->time);
  }
}

}  // namespace fleetbrain::sim

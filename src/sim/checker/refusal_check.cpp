#include "sim/checker/refusal_check.h"

#include <algorithm>

namespace fleetbrain::sim {
namespace {

// The earliest time by which a client or a robot had seen that the task exists.
Duration find_first_observation(const TaskEvents& task) {
  Duration time = kEndOfTime;
  for (const SubmitEvent& submit : task.submits) {
    time =
        submit.result == SubmitResult::kDuplicate ? std::min(time, get_interval(submit).end) : time;
  }
  for (const TaskReadEvent& read : task.reads) {
    time = read.state != TaskState::kMissing ? std::min(time, get_interval(read).end) : time;
  }
  for (const PickEvent& step : task.steps) {
    time = std::min(time, step.time);
  }
  return time;
}

bool was_created_by_refusal(const TaskEvents& task) {
  const Duration time = find_first_observation(task);
  const auto is_refusal = [](const SubmitEvent& submit) {
    return submit.result == SubmitResult::kRefused || submit.result == SubmitResult::kRejected;
  };
  return time != kEndOfTime && std::ranges::any_of(task.submits, is_refusal) &&
         std::ranges::all_of(task.submits, [&](const SubmitEvent& submit) {
           // A request that is repeated between brains can find the task that it has created.
           return submit.time > time || is_refusal(submit);
         });
}

const TaskReadEvent* find_refused_cancellation(const TaskEvents& task) {
  const auto read = std::ranges::find_if(task.reads, [&](const TaskReadEvent& candidate) {
    bool has_refusal = false;
    for (const ResolveEvent& resolve : task.resolves) {
      if (resolve.resolution == TaskState::kCancelled &&
          resolve.time <= get_interval(candidate).end) {
        if (resolve.status / 100 != 4) {
          return false;
        }
        has_refusal = true;
      }
    }
    return has_refusal && candidate.state == TaskState::kCancelled;
  });
  return read == task.reads.end() ? nullptr : &*read;
}

}  // namespace

void check_refused_writes(const RunContext& context, std::uint32_t site, const SiteEvents& events,
                          Totals& totals) {
  for (const auto& [task_id, task] : events.tasks) {
    if (was_created_by_refusal(task)) {
      totals.add_violation({find_first_observation(task), "P5", "",
                            qualify_name(*context.scenario, site, task_id),
                            "the task exists, although each submission had been refused"});
    }
    if (const TaskReadEvent* read = find_refused_cancellation(task)) {
      totals.add_violation({read->time, "P5", "", qualify_name(*context.scenario, site, task_id),
                            "the task is Cancelled, although each cancellation had been refused"});
    }
  }
}

}  // namespace fleetbrain::sim

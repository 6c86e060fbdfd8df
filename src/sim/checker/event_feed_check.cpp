#include <fmt/format.h>

#include "sim/checker/site_check.h"

namespace fleetbrain::sim {
namespace {

using EventTypes = std::vector<std::string_view>;

bool may_follow_event(std::string_view type, std::string_view previous_type) {
  if (type == "retried" || type == "requeued") {
    return previous_type == (type == "retried" ? "failed" : "in_doubt");
  }
  return previous_type != "picked" &&
         (type == "picked" || (previous_type != "failed" && previous_type != "cancelled"));
}

// Returns what is wrong with the events of one task.
std::optional<std::string> find_event_defect(const TaskEvents& task, const EventTypes& types,
                                             bool has_resets) {
  static const std::map<TaskState, std::string_view> state_types = {
      {TaskState::kPicked, "picked"},
      {TaskState::kFailed, "failed"},
      {TaskState::kInDoubt, "in_doubt"},
      {TaskState::kCancelled, "cancelled"}};
  for (const TaskReadEvent& read : task.reads) {
    // A reset can erase an event before the consumer has read it.
    if (const auto type = state_types.find(read.state);
        type != state_types.end() && (read.is_final || !has_resets) &&
        std::ranges::count(types, type->second) == 0) {
      return fmt::format("the task was {}, and the event feed lacks that", type->second);
    }
  }
  if (has_resets) {
    return std::nullopt;
  }
  for (std::string_view previous_type = "nothing"; const std::string_view type : types) {
    if (!may_follow_event(type, previous_type)) {
      return fmt::format("the event {} follows {}", type, previous_type);
    }
    previous_type = type;
  }
  std::set<std::uint64_t> confirmed_attempts;
  for (const ResolveEvent& resolve : task.resolves) {
    if (resolve.resolution == kRetryResolution && resolve.status == 200) {
      confirmed_attempts.insert(resolve.attempt);
    }
  }
  const auto retry_count = static_cast<std::size_t>(std::ranges::count(types, "retried"));
  if (const std::size_t max_count = list_retried_attempts(task).size();
      retry_count < confirmed_attempts.size() || retry_count > max_count) {
    return fmt::format("the task was retried {} times, expected {} to {}", retry_count,
                       confirmed_attempts.size(), max_count);
  }
  return std::nullopt;
}

}  // namespace

void check_event_feed(const RunContext& context, std::uint32_t site, SiteEvents& events,
                      Totals& totals) {
  std::ranges::stable_sort(events.event_pages, {}, &EventPageEvent::time);
  const auto report_violation = [&](Duration time, const std::string& task_id,
                                    std::string message) {
    totals.add_violation(
        {time, "P3", "", qualify_name(*context.scenario, site, task_id), std::move(message)});
  };
  std::map<std::string_view, EventTypes> task_types;
  std::uint64_t sequence = context.scenario->tasks.preloaded_picks;
  for (const EventPageEvent& page : events.event_pages) {
    for (const EventFeedEntry& entry : page.entries) {
      if (events.resets.empty() && entry.sequence != sequence + 1) {
        report_violation(page.time, entry.task_id,
                         fmt::format("event {} follows event {}", entry.sequence, sequence));
      }
      sequence = entry.sequence;
      if (entry.type != "alarm") {
        task_types[entry.task_id].push_back(entry.type);
      }
    }
  }
  if (events.event_pages.empty() || !events.event_pages.back().is_final) {
    return;
  }
  for (const auto& [task_id, task] : events.tasks) {
    // A missing task has the state of its purge, unless a reset has erased both with their events.
    const auto is_kept = [&](const auto& request) {
      return is_retained(events.resets, get_interval(request), kEndOfTime);
    };
    const bool is_erased = task.is_state_inferred && std::ranges::none_of(task.purges, is_kept) &&
                           std::ranges::none_of(task.submits, [&](const SubmitEvent& submit) {
                             return submit.result == SubmitResult::kCreated && is_kept(submit);
                           });
    if (auto defect = task.submits.empty() || is_erased
                          ? std::nullopt
                          : find_event_defect(task, task_types[task_id], !events.resets.empty())) {
      report_violation(events.event_pages.back().time, task_id, std::move(*defect));
    }
  }
}

}  // namespace fleetbrain::sim

#include "sim/checker/purge_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

namespace fleetbrain::sim {
namespace {

std::int64_t count_grasps(const TaskEvents& task) {
  return std::ranges::count(task.steps, PickStep::kGrasp, &PickEvent::step);
}

bool has_purge_before(const TaskEvents& task, Duration time) {
  return std::ranges::any_of(task.purges,
                             [&](const PurgeEvent& purge) { return purge.time <= time; });
}

// Whether the ledger must hold an acceptance of the task throughout `read`, unless it was purged.
bool is_acceptance_retained(const SiteEvents& events, const TaskEvents& task,
                            const Interval& read) {
  return std::ranges::any_of(task.submits, [&](const SubmitEvent& submit) {
    return (submit.result == SubmitResult::kCreated || submit.result == SubmitResult::kDuplicate) &&
           get_interval(submit).end < read.start &&
           is_retained(events.resets, get_interval(submit), read.end);
  });
}

template <typename T>
void move_events(std::vector<T>& source, std::vector<T>& target, const auto& is_moved) {
  std::ranges::copy_if(source, std::back_inserter(target), is_moved);
  std::erase_if(source, is_moved);
}

// Whether the feed has the pick of `resolve`, and after it in the same generation a robot's pick
// with an attempt between `max_attempt` and its own. The resolution then stands for an earlier task
// with the id.
bool precedes_reported_pick(const SiteEvents& events, const std::string& name,
                            const ResolveEvent& resolve, std::uint64_t max_attempt) {
  std::vector<FeedEntry> entries;
  for (const FeedPageEvent& page : events.feed_pages) {
    std::ranges::copy_if(page.entries, std::back_inserter(entries),
                         [&](const FeedEntry& entry) { return entry.task_id == name; });
  }
  const auto resolved = std::ranges::find(entries, resolve.attempt, &FeedEntry::attempt);
  return resolved != entries.end() && std::ranges::any_of(entries, [&](const FeedEntry& entry) {
           return entry.attempt > max_attempt && entry.attempt < resolved->attempt &&
                  entry.position > resolved->position &&
                  entry.position >> kFeedSequenceBits == resolved->position >> kFeedSequenceBits;
         });
}

// Moves the events of the task that `reuse` begins, and of later ones, from `name` to `new_name`.
void split_task(SiteEvents& events, const IdReuseEvent& reuse, const std::string& name,
                const std::string& new_name) {
  TaskEvents& earlier = events.tasks[name];
  TaskEvents& later = events.tasks[new_name];
  earlier.shares_id = later.shares_id = true;
  later.reuse = reuse;
  later.alarm = std::exchange(earlier.alarm, {});
  later.may_be_merged = later.alarm.starts_with("picked_") &&
                        !is_retained(events.resets, {reuse.release_time, reuse.time}, kEndOfTime);
  earlier.may_be_merged |= later.may_be_merged;
  const auto is_later_request = [&](const auto& event) {
    return get_interval(event).end >= reuse.time;
  };
  later.final_attempt = std::exchange(earlier.final_attempt, {});
  const bool shows_earlier_task = later.final_attempt && *later.final_attempt <= reuse.max_attempt;
  const auto is_confirmed_by_earlier_task = [&](const ResolveEvent& resolve) {
    return shows_earlier_task && std::ranges::any_of(events.feed_pages, [&](const auto& page) {
             return page.is_final && std::ranges::any_of(page.entries, [&](const auto& entry) {
                      return entry.task_id == name && entry.attempt == resolve.attempt &&
                             entry.robot_id == UINT32_MAX;
                    });
           });
  };
  // A reset gives the earlier task's doubt an attempt above max_attempt.
  std::set<std::uint64_t> resolved_attempts;
  for (const ResolveEvent& resolve : earlier.resolves) {
    if (resolve.time < reuse.time || is_confirmed_by_earlier_task(resolve) ||
        precedes_reported_pick(events, name, resolve, reuse.max_attempt)) {
      resolved_attempts.insert(resolve.attempt);
    }
  }
  const auto is_later_attempt = [&](const auto& event) {
    return event.attempt > reuse.max_attempt && !resolved_attempts.contains(event.attempt);
  };
  move_events(earlier.submits, later.submits, is_later_request);
  move_events(earlier.reads, later.reads, is_later_request);
  // A final read that shows an earlier task with the id shows that the ledger lacks this one.
  if (shows_earlier_task && !later.may_be_merged) {
    for (TaskReadEvent& read : later.reads) {
      read.state = read.is_final ? TaskState::kMissing : read.state;
    }
  }
  move_events(earlier.steps, later.steps, is_later_attempt);
  move_events(earlier.resolves, later.resolves, [&](const ResolveEvent& resolve) {
    return resolve.resolution == TaskState::kCancelled ? is_later_request(resolve)
                                                       : is_later_attempt(resolve);
  });
  move_events(earlier.purges, later.purges, [&](const PurgeEvent& purge) {
    return purge.time >= reuse.time &&
           (purge.state != TaskState::kPicked || is_later_attempt(purge));
  });
  for (FeedPageEvent& page : events.feed_pages) {
    for (FeedEntry& entry : page.entries) {
      entry.task_id = entry.task_id == name && is_later_attempt(entry) ? new_name : entry.task_id;
    }
  }
  earlier.reads.push_back(
      {.time = kEndOfTime, .task_id = name, .state = TaskState::kPicked, .is_final = true});
  earlier.is_state_inferred = true;
}

void resolve_reads(const SiteEvents& events, Duration first_purge_time, TaskEvents& task) {
  const bool has_moved = count_grasps(task) > 0;
  task.may_precede_feed = has_moved;
  if (task.reuse && task.may_be_merged && !has_moved) {
    task.submits.clear();
    task.reads.clear();
  }
  const auto is_explained = [&](const TaskReadEvent& read) {
    const Interval interval = get_interval(read);
    const bool is_accepted = is_acceptance_retained(events, task, interval);
    if (read.state == TaskState::kMissing) {
      // After a purge, an erased pick is counted without a task.
      return has_purge_before(task, interval.end) ||
             (!is_accepted && first_purge_time <= interval.end);
    }
    // The read can show the earlier task with the id.
    return task.reuse && !is_accepted && !(read.is_final && has_moved);
  };
  for (TaskReadEvent& read : task.reads) {
    if (read.is_final && !task.is_state_inferred && is_explained(read)) {
      const auto purge = std::ranges::max_element(task.purges, {}, &PurgeEvent::time);
      read.state = purge != task.purges.end() ? purge->state
                   : has_moved                ? TaskState::kPicked
                                              : TaskState::kMissing;
      task.is_state_inferred = true;
    }
  }
  std::erase_if(task.reads,
                [&](const TaskReadEvent& read) { return !read.is_final && is_explained(read); });
}

class PurgeCheck {
 public:
  PurgeCheck(const RunContext& context, std::uint32_t site, const SiteEvents& events,
             Totals& totals)
      : context_(context), site_(site), events_(events), totals_(totals) {
    for (const auto& [task_id, task] : events.tasks) {
      for (const PurgeEvent& purge : task.purges) {
        expiry_time_ = std::max(expiry_time_, purge.expiry_time);
        last_change_time_ = std::max(last_change_time_, get_interval(purge).end);
      }
    }
    for (const LedgerResetEvent& reset : events.resets) {
      last_change_time_ = std::max(last_change_time_, reset.time);
    }
  }

  void check_age(const std::string& task_id, const TaskEvents& task) {
    for (const PurgeEvent& purge : task.purges) {
      const auto is_recent = [&](const PickEvent& step) {
        return step.step == PickStep::kGrasp && step.attempt == purge.attempt &&
               step.time > purge.expiry_time;
      };
      if (std::ranges::any_of(task.steps, is_recent) ||
          (!task.submits.empty() && task.submits.front().time > purge.expiry_time)) {
        report_violation(purge.time, task_id,
                         "the task was listed as expired within its retention period");
      }
    }
  }

  void count_pick(const std::string& task_id, const TaskEvents& task) {
    const std::int64_t grasp_count = count_grasps(task);
    const bool is_picked = std::ranges::any_of(task.reads, [](const TaskReadEvent& read) {
      return read.is_final && read.state == TaskState::kPicked;
    });
    if (grasp_count == 0 || (!is_picked && grasp_count == 1)) {
      return;
    }
    max_count_ += std::max<std::int64_t>(
        grasp_count - std::ranges::count_if(task.feed_records, &FeedRecord::is_final), 0);
    const PickEvent& grasp = *std::ranges::find(task.steps, PickStep::kGrasp, &PickEvent::step);
    if (!is_picked || task.is_in_final_feed || task.may_be_merged ||
        (task.is_state_inferred && may_be_lost(task, grasp))) {
      return;
    }
    ++min_count_;
    if (grasp.time > expiry_time_) {
      report_violation(grasp.time, task_id,
                       "the pick has not expired, and the final feed lacks it");
    } else if (has_consumer_finished() &&
               std::ranges::none_of(task.feed_records, &FeedRecord::is_consumed)) {
      report_violation(grasp.time, task_id, "neither the consumer nor the final feed has the pick");
    }
  }

  void check_count() {
    const std::uint64_t sequence = get_feed_sequence(find_final_feed_start(events_));
    const auto count = static_cast<std::int64_t>(
        sequence - std::min(sequence, context_.scenario->tasks.preloaded_picks));
    totals_.fleet.picks_saved += count;
    if (count < min_count_ || count > max_count_) {
      report_violation(last_change_time_, "picks",
                       fmt::format("{} picks precede the final feed, expected {} to {}", count,
                                   min_count_, max_count_));
    }
  }

 private:
  // Whether a reset can have erased the pick, and a restart the robot's record of it.
  [[nodiscard]] bool may_be_lost(const TaskEvents& task, const PickEvent& grasp) const {
    return std::ranges::none_of(task.feed_records,
                                [&](const FeedRecord& record) {
                                  return is_retained(events_.resets, record.first_read, kEndOfTime);
                                }) &&
           !events_.resets.empty() &&
           has_restarted(context_, site_, grasp.robot_id, {grasp.time, kEndOfTime});
  }

  // Whether the consumer has passed the final feed's start after the last purge and reset.
  [[nodiscard]] bool has_consumer_finished() const {
    return std::ranges::any_of(events_.feed_pages, [&](const FeedPageEvent& page) {
      return !page.is_final && !page.entries.empty() && page.time > last_change_time_ &&
             page.entries.back().position > find_final_feed_start(events_);
    });
  }

  void report_violation(Duration time, const std::string& task_id, std::string message) {
    totals_.add_violation(
        {time, "P3", "", qualify_name(*context_.scenario, site_, task_id), std::move(message)});
  }

  const RunContext& context_;
  std::uint32_t site_;
  const SiteEvents& events_;
  Totals& totals_;
  Duration expiry_time_ = -kEndOfTime;
  Duration last_change_time_{};
  // The bounds on the picks before the final feed's start.
  std::int64_t min_count_ = 0;
  std::int64_t max_count_ = 0;
};

}  // namespace

void resolve_purged_tasks(SiteEvents& events) {
  Duration first_purge_time = kEndOfTime;
  for (const auto& [task_id, task] : events.tasks) {
    for (const PurgeEvent& purge : task.purges) {
      first_purge_time = std::min(first_purge_time, purge.time);
    }
  }
  if (first_purge_time == kEndOfTime) {
    return;
  }
  std::ranges::stable_sort(events.reuses, {}, &IdReuseEvent::time);
  std::map<std::string, std::string> newest_names;  // By id.
  for (const IdReuseEvent& reuse : events.reuses) {
    std::string& name = newest_names.try_emplace(reuse.task_id, reuse.task_id).first->second;
    const std::string new_name = name + "+";
    split_task(events, reuse, name, new_name);
    name = new_name;
  }
  for (auto& [task_id, task] : events.tasks) {
    resolve_reads(events, first_purge_time, task);
  }
}

bool is_explained_conflict(const RunContext& context, const std::vector<LedgerResetEvent>& resets,
                           const TaskEvents& task, const SubmitEvent& submit) {
  const Duration time = get_interval(submit).end;
  const std::chrono::days retention(context.scenario->virtual_time.retention_days);
  if (submit.result != SubmitResult::kRejected || retention == 0s ||
      std::ranges::none_of(resets, [&](const auto& reset) { return reset.time <= time; })) {
    return false;
  }
  return (task.reuse && !is_retained(resets, {task.reuse->release_time, task.reuse->time}, time)) ||
         std::ranges::any_of(context.faults, [&](const AppliedFault& applied) {
           return applied.fault->kind == FaultKind::kClockJump && applied.interval.start <= time &&
                  std::chrono::abs(applied.fault->offset) >= retention;
         });
}

void check_purges(const RunContext& context, std::uint32_t site, const SiteEvents& events,
                  Totals& totals) {
  if (context.scenario->virtual_time.retention_days == 0 ||
      std::ranges::none_of(events.feed_pages, &FeedPageEvent::is_final)) {
    return;
  }
  PurgeCheck check(context, site, events, totals);
  for (const auto& [task_id, task] : events.tasks) {
    check.check_age(task_id, task);
    check.count_pick(task_id, task);
  }
  check.check_count();
}

}  // namespace fleetbrain::sim

#include "sim/checker/purge_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace fleetbrain::sim {
namespace {

bool has_purge_before(const TaskEvents& task, Duration time) {
  return std::ranges::any_of(task.purges,
                             [&](const PurgeEvent& purge) { return purge.time <= time; });
}

// A task that closed under a slow clock expires earlier by that clock's error.
Duration get_expiry_time(const RunContext& context, const PurgeEvent& purge) {
  std::multimap<Duration, const AppliedFault*> jumps;  // By start time.
  for (const AppliedFault& applied : context.faults) {
    if (applied.fault->kind == FaultKind::kClockJump && applied.interval.start <= purge.time) {
      jumps.emplace(applied.interval.start, &applied);
    }
  }
  std::map<std::uint32_t, Duration> lags;  // By brain.
  Duration max_lag{};
  for (const auto& [time, jump] : jumps) {
    for (const std::uint32_t brain : jump->brains) {
      max_lag = std::max(max_lag, lags[brain] -= jump->fault->offset);
    }
  }
  return purge.expiry_time + max_lag;
}

class PurgeCheck {
 public:
  PurgeCheck(const RunContext& context, std::uint32_t site, const SiteEvents& events,
             Totals& totals)
      : context_(context), site_(site), events_(events), totals_(totals) {
    for (const auto& [task_id, task] : events.tasks) {
      for (const PurgeEvent& purge : task.purges) {
        expiry_time_ = std::max(expiry_time_, get_expiry_time(context, purge));
        last_change_time_ = std::max(last_change_time_, get_interval(purge).end);
      }
    }
    for (const LedgerResetEvent& reset : events.resets) {
      last_change_time_ = std::max(last_change_time_, reset.time);
    }
  }

  void check_age(const std::string& task_id, const TaskEvents& task) {
    for (const PurgeEvent& purge : task.purges) {
      const Duration expiry_time = get_expiry_time(context_, purge);
      const auto is_recent = [&](const PickEvent& step) {
        return step.step == PickStep::kGrasp && step.attempt == purge.attempt &&
               step.time > expiry_time;
      };
      if (std::ranges::any_of(task.steps, is_recent) ||
          (!task.submits.empty() && task.submits.front().time > expiry_time)) {
        report_violation(purge.time, task_id,
                         "the task was listed as expired within its retention period");
      }
    }
  }

  void count_pick(const std::string& task_id, const TaskEvents& task) {
    const bool is_picked = std::ranges::any_of(task.reads, [](const TaskReadEvent& read) {
      return read.is_final && read.state == TaskState::kPicked;
    });
    const auto grasp = std::ranges::find(task.steps, PickStep::kGrasp, &PickEvent::step);
    if (grasp == task.steps.end() || !is_picked || task.is_in_final_feed) {
      return;
    }
    ++max_count_;
    if (task.is_state_inferred && may_be_lost(task, *grasp)) {
      return;
    }
    ++min_count_;
    if (grasp->time > expiry_time_) {
      report_violation(grasp->time, task_id,
                       "the pick has not expired, and the final feed lacks it");
    } else if (has_consumer_finished() &&
               std::ranges::none_of(task.feed_records, &FeedRecord::is_consumed)) {
      report_violation(grasp->time, task_id,
                       "neither the consumer nor the final feed has the pick");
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
  const bool has_purges = std::ranges::any_of(
      events.tasks, [](const auto& entry) { return !entry.second.purges.empty(); });
  for (auto& entry : events.tasks) {
    TaskEvents& task = entry.second;
    task.may_precede_feed =
        has_purges && std::ranges::count(task.steps, PickStep::kGrasp, &PickEvent::step) > 0;
    const auto is_explained = [&](const TaskReadEvent& read) {
      return read.state == TaskState::kMissing && has_purge_before(task, get_interval(read).end);
    };
    for (TaskReadEvent& read : task.reads) {
      if (read.is_final && is_explained(read)) {
        read.state = std::ranges::max(task.purges, {}, &PurgeEvent::time).state;
        task.is_state_inferred = true;
      }
    }
    std::erase_if(task.reads, is_explained);
  }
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

#include "sim/checker/task_progress_check.h"

#include <fmt/format.h>

#include "sim/scenario/task_zones.h"

namespace fleetbrain::sim {
namespace {

// The 5 s after which the ledger takes a task back from a silent robot, P4's 2 s for an election,
// and 3 s for the robot's sync and its retries.
constexpr Duration kMaxIdleWait = 10s;
constexpr Duration kIdleSampleInterval = 100ms;

// By docs/design/ledger.md.
Duration get_retry_backoff(std::uint64_t ended_attempt_count) {
  return std::min<Duration>((1 << std::min<std::uint64_t>(ended_attempt_count, 7)) / 2 * 1s, 60s);
}

// The low 32 bits of an attempt count the task's attempts within the ledger's generation.
std::uint64_t count_earlier_attempts(const TaskEvents& task, const PickEvent& assignment) {
  std::map<std::uint64_t, std::uint64_t> generation_counts;
  for (const PickEvent& step : task.steps) {
    if (step.time <= assignment.time) {
      std::uint64_t& count = generation_counts[step.attempt >> 32];
      count = std::max(count, step.attempt & UINT32_MAX);
    }
  }
  std::uint64_t total_count = 0;
  for (const auto& [generation, count] : generation_counts) {
    total_count += count;
  }
  return std::max<std::uint64_t>(total_count, 1) - 1;
}

// By docs/design/ledger.md: after 5 failed grasps in a row a robot can be suspended. It then takes
// a task after 15 s, and each further one after twice the previous interval.
Duration find_max_trial_wait(const SiteEvents& events, std::uint32_t robot_id, Duration time) {
  std::multimap<Duration, PickStep> steps;
  for (const auto& [task_id, task] : events.tasks) {
    for (const PickEvent& event : task.steps) {
      if (event.robot_id == robot_id && event.time < time) {
        steps.emplace(event.time, event.step);
      }
    }
  }
  int failure_count = 0;
  Duration wait{};
  for (const auto& [step_time, step] : steps) {
    if (step == PickStep::kPlace) {
      failure_count = 0;
      wait = 0s;
    } else if (step == PickStep::kAssigned) {
      wait = std::min<Duration>(2 * wait, 300s);
    } else if ((step == PickStep::kFailedGrasp || step == PickStep::kSpent) &&
               ++failure_count == 5) {
      wait = 15s;
    }
  }
  return wait;
}

class TaskProgressCheck {
 public:
  TaskProgressCheck(const RunContext& context, std::uint32_t site, const SiteEvents& events,
                    Totals& totals)
      : context_(context), events_(events), totals_(totals), fault_end_time_(context.measured.end) {
    for (const AppliedFault& applied : context.faults) {
      if (applied.interval.end != kEndOfTime) {
        fault_end_time_ = std::max(fault_end_time_, applied.interval.end);
      }
    }
    for (const ResumeEvent& resume : events.resumes) {
      fault_end_time_ = std::max(fault_end_time_, resume.time);
    }
    for (const auto& [index, robot] : context.activity.robots) {
      if (robot.identity.site == site) {
        robots_.push_back(&robot);
        fault_end_time_ = std::max(fault_end_time_, robot.last_quarantine_time);
      }
    }
  }

  void check_assignment(const TaskEvents& task, const PickEvent& assignment) {
    const std::optional<std::string> zone = find_required_zone(*context_.scenario, task);
    const bool is_pinned = !task.submits.empty() && task.submits.front().pinned_robot_id >= 0;
    // Consecutive, because a robot is also idle between the tasks of a backlog.
    Duration idle_time{};
    Duration max_idle_time{};
    for (Duration time = find_backoff_start(task, assignment) +
                         get_retry_backoff(count_earlier_attempts(task, assignment));
         time < assignment.time; time += kIdleSampleInterval) {
      // An attempt that crashes its arm is shorter than a sample.
      const auto overlaps_sample = [&](const ActivePeriod& period) {
        return period.interval.start <= time && period.interval.end > time - kIdleSampleInterval;
      };
      const bool is_any_busy = std::ranges::any_of(robots_, [&](const RobotActivity* robot) {
        return (!is_pinned || robot->identity.robot_id == assignment.robot_id) &&
               (!zone ||
                zone == find_zone(*context_.scenario, assignment.site, robot->identity.robot_id)) &&
               std::ranges::any_of(robot->active_periods, overlaps_sample);
      });
      idle_time = is_any_busy ? 0s : idle_time + kIdleSampleInterval;
      // Every robot of a zone can be suspended, because other zones' robots prove their defects.
      if (idle_time > kMaxIdleWait &&
          (!zone ||
           idle_time > kMaxIdleWait + find_max_trial_wait(events_, assignment.robot_id, time))) {
        max_idle_time = std::max(max_idle_time, idle_time);
      }
    }
    if (max_idle_time > kMaxIdleWait) {
      totals_.add_violation(make_step_violation(
          *context_.scenario, "P5", assignment,
          fmt::format("got a task that had waited {} ms beyond its backoff for idle robots",
                      max_idle_time / 1ms)));
    }
  }

 private:
  // A new leader starts every backoff again.
  [[nodiscard]] Duration find_backoff_start(const TaskEvents& task,
                                            const PickEvent& assignment) const {
    Duration start_time = fault_end_time_;
    const auto include_interval = [&](const Interval& interval) {
      start_time =
          interval.start < assignment.time ? std::max(start_time, interval.end) : start_time;
    };
    for (const SubmitEvent& submit : task.submits) {
      include_interval(get_interval(submit));
    }
    for (const ResolveEvent& resolve : task.resolves) {
      include_interval(get_interval(resolve));
    }
    for (const RobotActivity* robot : robots_) {
      for (const ActivePeriod& period : robot->active_periods) {
        if (period.task_id == assignment.task_id) {
          include_interval(period.interval);
        }
      }
    }
    return start_time;
  }

  const RunContext& context_;
  const SiteEvents& events_;
  Totals& totals_;
  Duration fault_end_time_;
  std::vector<const RobotActivity*> robots_;
};

}  // namespace

void check_task_progress(const RunContext& context, std::uint32_t site, const SiteEvents& events,
                         Totals& totals) {
  if (!context.scenario->virtual_time.requires_full_recovery) {
    return;
  }
  TaskProgressCheck check(context, site, events, totals);
  for (const auto& [task_id, task] : events.tasks) {
    for (const PickEvent& step : task.steps) {
      if (step.step == PickStep::kAssigned) {
        check.check_assignment(task, step);
      }
    }
  }
}

}  // namespace fleetbrain::sim

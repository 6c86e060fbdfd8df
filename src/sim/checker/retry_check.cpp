#include "sim/checker/retry_check.h"

#include <fmt/format.h>

#include <set>

#include "sim/scenario/scenario_keys.h"
#include "sim/scenario/task_zones.h"

namespace fleetbrain::sim {
namespace {

// The figures of docs/design/ledger.md. The durations leave a margin for clock drift.
constexpr std::size_t kMaxFailedGraspCount = 3;
constexpr std::size_t kMaxReturnCount = 20;
constexpr Duration kMinBackoff = 950ms;
constexpr Duration kMinTrialInterval = 14s;
constexpr std::size_t kSuspensionFailureCount = 5;
constexpr std::ptrdiff_t kSuspensionPickedCount = 3;
// An assignment that the leader decided before the suspension arrives within this time.
constexpr Duration kAssignmentLatency = 1s;

// Whether the leader receives every sync in time, so that it knows which ones can take a retry.
bool is_undisturbed(const Scenario& scenario) {
  using enum FaultKind;
  const VirtualSettings& settings = scenario.virtual_time;
  const WifiSettings default_wifi;
  return scenario.tasks.failure_fraction == 0 && settings.peer_loss == 0 &&
         settings.peer_straggler_fraction == 0 && settings.journal_failure_fraction == 0 &&
         scenario.wifi.loss <= default_wifi.loss && scenario.wifi.burst <= default_wifi.burst &&
         std::ranges::all_of(scenario.faults, [](const Fault& fault) {
           return is_kind(fault, kBadTasks, kGripperFailure, kTaskBurst);
         });
}

class RetryCheck {
 public:
  RetryCheck(const RunContext& context, std::uint32_t site, const SiteEvents& events,
             Totals& totals)
      : context_(context), site_(site), events_(events), totals_(totals) {
    for (const AppliedFault& applied : context.faults) {
      if (applied.fault->kind == FaultKind::kGripperFailure && applied.fault->site == site) {
        for (const std::uint32_t robot : applied.robots) {
          failing_robot_ids_.insert(context.robots[robot].robot_id);
        }
      }
    }
  }

  void check_limit_and_backoff(const TaskEvents& task) {
    std::set<std::uint64_t> returned_attempts;
    std::set<std::uint64_t> retried_attempts = list_retried_attempts(task);
    const PickEvent* failure = nullptr;
    for (const PickEvent& event : task.steps) {
      if (event.step == PickStep::kFailedGrasp || event.step == PickStep::kGiveBack) {
        failure = &event;
      } else if (event.step == PickStep::kPermit) {
        returned_attempts.erase(event.attempt);
      } else if (event.step == PickStep::kAssigned) {
        // The retry of a failed task resets its counts and its backoff.
        if (std::erase_if(retried_attempts,
                          [&](std::uint64_t attempt) { return attempt < event.attempt; }) > 0) {
          returned_attempts.clear();
          failure = nullptr;
        }
        if (returned_attempts.insert(event.attempt).second &&
            returned_attempts.size() == kMaxReturnCount * (1 + events_.resets.size()) + 1) {
          report_step(event,
                      fmt::format("got a task that had been returned {} times", kMaxReturnCount));
        }
        if (is_undisturbed_ && failure != nullptr && event.time - failure->time < kMinBackoff) {
          report_step(event, "got a retry without a backoff");
        }
      }
    }
  }

  void check_failing_robots() {
    if (!is_undisturbed_ || failing_robot_ids_.empty()) {
      return;
    }
    std::map<std::uint32_t, std::vector<const PickEvent*>> robot_steps;
    for (const auto& [task_id, task] : events_.tasks) {
      const auto is_of_failing_robot = [&](const PickEvent& event) {
        return failing_robot_ids_.contains(event.robot_id);
      };
      if (is_shared(task) && has_healthy_robot(task) && !task.steps.empty() &&
          std::ranges::all_of(task.steps, is_of_failing_robot) &&
          std::ranges::none_of(
              task.steps,
              [&](const PickEvent& event) { return is_grasp_of_working_gripper(event); }) &&
          !is_unforeseeable_failure(task) &&
          std::ranges::count(task.reads, TaskState::kFailed, &TaskReadEvent::state) > 0) {
        report_step(task.steps.back(), "failed a task that no healthy robot had tried");
      }
      for (const PickEvent& event : task.steps) {
        if (is_of_failing_robot(event)) {
          robot_steps[event.robot_id].push_back(&event);
        }
      }
    }
    for (auto& [robot_id, steps] : robot_steps) {
      std::ranges::stable_sort(steps, {}, &PickEvent::time);
      check_suspension(steps);
    }
  }

 private:
  static bool is_shared(const TaskEvents& task) {
    return !task.submits.empty() && task.submits.front().pinned_robot_id < 0;
  }

  [[nodiscard]] bool has_healthy_robot(const TaskEvents& task) const {
    const Scenario& scenario = *context_.scenario;
    const std::optional<std::string> zone = find_required_zone(scenario, task);
    for (std::uint32_t robot_id = 0; robot_id < scenario.sites[site_].robot_count; ++robot_id) {
      if (!failing_robot_ids_.contains(robot_id) &&
          (!zone || zone == find_zone(scenario, site_, robot_id))) {
        return true;
      }
    }
    return false;
  }

  // Whether each allowed grasp had a distinct robot, and the last had not failed its previous
  // grasp. No ledger can tell that from an item that cannot be grasped.
  [[nodiscard]] bool is_unforeseeable_failure(const TaskEvents& task) const {
    std::set<std::uint32_t> robot_ids;
    for (const PickEvent& event : task.steps) {
      if (event.step == PickStep::kFailedGrasp && !robot_ids.insert(event.robot_id).second) {
        return false;
      }
    }
    const PickEvent& last_step = task.steps.back();
    std::pair previous_grasp{-kEndOfTime, PickStep::kGrasp};
    for (const auto& [task_id, other_task] : events_.tasks) {
      for (const PickEvent& event : other_task.steps) {
        if (&other_task != &task && event.robot_id == last_step.robot_id &&
            event.time < last_step.time &&
            (event.step == PickStep::kGrasp || event.step == PickStep::kFailedGrasp)) {
          previous_grasp = std::max(previous_grasp, std::pair(event.time, event.step));
        }
      }
    }
    return robot_ids.size() >= kMaxFailedGraspCount && previous_grasp.second == PickStep::kGrasp;
  }

  // A robot is healthy outside the times of its gripper_failure faults.
  [[nodiscard]] bool is_grasp_of_working_gripper(const PickEvent& event) const {
    const auto is_robot = [&](std::uint32_t robot) {
      return context_.robots[robot].robot_id == event.robot_id;
    };
    return event.step == PickStep::kFailedGrasp &&
           std::ranges::none_of(context_.faults, [&](const AppliedFault& applied) {
             return applied.fault->kind == FaultKind::kGripperFailure &&
                    applied.fault->site == site_ && applied.interval.contains_time(event.time) &&
                    std::ranges::any_of(applied.robots, is_robot);
           });
  }

  // Whether another robot's pick of the task of `failure` was saved before `time`.
  [[nodiscard]] bool is_picked_before(const PickEvent& failure, Duration time) const {
    const std::vector<PickEvent>& steps = events_.tasks.at(failure.task_id).steps;
    const auto place = std::ranges::find(steps, PickStep::kPlace, &PickEvent::step);
    const auto saved = std::ranges::find(place, steps.end(), PickStep::kSaved, &PickEvent::step);
    return saved != steps.end() && saved->time < time;
  }

  // `steps` are those of one robot, in time order.
  void check_suspension(const std::vector<const PickEvent*>& steps) {
    std::vector<const PickEvent*> failures;  // Since the robot's last pick.
    Duration assignment_time{};              // Of its newest shared task.
    for (const PickEvent* event : steps) {
      if (event->step == PickStep::kFailedGrasp) {
        failures.push_back(event);
      } else if (event->step == PickStep::kPlace) {
        failures.clear();
      } else if (event->step == PickStep::kAssigned &&
                 is_shared(events_.tasks.at(event->task_id))) {
        const auto is_picked = [&](const PickEvent* failure) {
          return is_picked_before(*failure, event->time - kAssignmentLatency);
        };
        // The robot claims its next task in the sync that reports a failure.
        if (failures.size() > kSuspensionFailureCount &&
            std::ranges::count_if(failures, is_picked) >= kSuspensionPickedCount &&
            event->time - assignment_time < kMinTrialInterval) {
          report_step(*event,
                      fmt::format("was not suspended after {} failed grasps", failures.size()));
          return;
        }
        assignment_time = event->time;
      }
    }
  }

  void report_step(const PickEvent& event, std::string_view description) {
    totals_.add_violation(make_step_violation(*context_.scenario, "P8", event, description));
  }

  const RunContext& context_;
  std::uint32_t site_;
  const SiteEvents& events_;
  Totals& totals_;
  bool is_undisturbed_ = is_undisturbed(*context_.scenario);
  std::set<std::uint32_t> failing_robot_ids_;  // Those of any gripper_failure fault.
};

}  // namespace

void check_retries(const RunContext& context, std::uint32_t site, const SiteEvents& events,
                   Totals& totals) {
  RetryCheck check(context, site, events, totals);
  for (const auto& [task_id, task] : events.tasks) {
    check.check_limit_and_backoff(task);
  }
  check.check_failing_robots();
}

}  // namespace fleetbrain::sim

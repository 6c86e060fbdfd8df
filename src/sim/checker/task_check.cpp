#include <fmt/format.h>

#include "ledger/numbering/generation.h"
#include "sim/checker/site_check.h"
#include "sim/scenario/scenario_keys.h"
#include "sim/scenario/task_zones.h"

namespace fleetbrain::sim {
namespace {

// A pick that completed this shortly before the final read may still be on its way to the ledger.
constexpr Duration kReportTime = 2s;

bool is_same_attempt(const auto& left, const auto& right) {
  return left.robot_id == right.robot_id && left.attempt == right.attempt;
}

const char* get_state_name(TaskState state) {
  return boost::describe::enum_to_string(state, "kUnknown") + 1;
}

bool includes_robot_id(const RunContext& context, const AppliedFault& applied, std::uint32_t site,
                       std::uint32_t robot_id) {
  return std::ranges::any_of(applied.robots, [&](std::uint32_t robot) {
    return robot < context.robots.size() && context.robots[robot].site == site &&
           context.robots[robot].robot_id == robot_id;
  });
}

// Whether `robot_id` was powered on within the interval of `applied`, at `min_time` or later.
bool has_power_on(const RunContext& context, const AppliedFault& applied, std::uint32_t robot_id,
                  Duration min_time) {
  return std::ranges::any_of(applied.robots, [&](std::uint32_t robot) {
    const auto activity = context.activity.robots.find(robot);
    return activity != context.activity.robots.end() &&
           context.robots[robot].robot_id == robot_id &&
           std::ranges::any_of(activity->second.powered_times, [&](const Interval& powered) {
             return powered.start >= min_time && applied.interval.contains_time(powered.start);
           });
  });
}

// Whether the robot of `grasp` can have failed to report it to a restored ledger before `time`.
bool may_miss_report(const RunContext& context, const PickEvent& grasp, Duration time) {
  using enum FaultKind;
  return context.scenario->virtual_time.journal_failure_fraction > 0 ||
         std::ranges::any_of(context.faults, [&](const AppliedFault& applied) {
           const Fault& fault = *applied.fault;
           const bool is_robot_fault =
               is_kind(fault, kRobotRestart, kRobotClone, kRobotRevoke, kRobotPause) &&
               includes_robot_id(context, applied, grasp.site, grasp.robot_id);
           const bool is_link_fault =
               fault.kind == kPartition ||
               (is_kind(fault, kApOutage, kWifiDegrade) && fault.site == grasp.site);
           return (is_robot_fault || is_link_fault) && applied.interval.start <= time &&
                  grasp.time <= applied.interval.end;
         });
}

class TaskCheck {
 public:
  TaskCheck(const RunContext& context, std::uint32_t site, const std::string& task_id,
            TaskEvents& task, const SiteEvents& site_events, Totals& totals)
      : context_(context),
        site_(site),
        task_id_(task_id),
        task_(task),
        resets_(site_events.resets),
        resumes_(site_events.resumes),
        totals_(totals) {
    std::ranges::stable_sort(task.reads, {}, &TaskReadEvent::time);
    std::ranges::stable_sort(
        task.steps, {}, [](const PickEvent& event) { return std::pair(event.time, event.step); });
  }

  void check_submits() {
    std::vector<Interval> creations;
    for (const SubmitEvent& submit : task_.submits) {
      if (submit.result == SubmitResult::kCreated || submit.result == SubmitResult::kDuplicate) {
        acceptances_.push_back(get_interval(submit));
      } else if (submit.result == SubmitResult::kRejected) {
        report_violation(submit.time, "P5", "a valid submission was rejected");
      }
      if (submit.result != SubmitResult::kCreated) {
        continue;
      }
      const Interval creation = get_interval(submit);
      if (must_observe(acceptances_, creation) ||
          std::ranges::any_of(creations, [&](const Interval& other) {
            return is_retained(resets_, other, creation.end) &&
                   is_retained(resets_, creation, other.end);
          })) {
        report_violation(submit.time, "P5", "the task was created twice, so it was lost once");
      }
      creations.push_back(creation);
    }
    if (!task_.submits.empty()) {
      ++(is_accepted() ? totals_.fleet.tasks_accepted : totals_.fleet.tasks_refused);
      totals_.fleet.unpinned_tasks += is_unpinned() ? 1 : 0;
    }
  }

  void check_reads() {
    for (const FeedRecord& record : task_.feed_records) {
      pick_reads_.push_back(record.first_read);
    }
    for (const TaskReadEvent& read : task_.reads) {
      if (read.state == TaskState::kPicked) {
        pick_reads_.push_back(get_interval(read));
      } else if (must_observe(pick_reads_, get_interval(read))) {
        report_violation(
            read.time, "P3",
            fmt::format("the state went from Picked to {}", get_state_name(read.state)));
      }
      if (read.is_final) {
        final_read_ = &read;
      } else if (read.state == TaskState::kMissing &&
                 must_observe(acceptances_, get_interval(read))) {
        report_violation(read.time, "P5", "the task was accepted, and a later read missed it");
      }
    }
  }

  void check_steps() {
    for (const PickEvent& event : task_.steps) {
      if (event.step == PickStep::kGrasp || event.step == PickStep::kFailedGrasp) {
        check_grasp(event);
      } else if (event.step == PickStep::kPermit) {
        check_permit(event);
      } else if (event.step == PickStep::kPlace) {
        check_place(event);
      } else if (event.step == PickStep::kDrop) {
        report_step(event, "dropped the item");
      } else if (event.step == PickStep::kSaved && saved_ == nullptr && place_ != nullptr &&
                 is_same_attempt(event, *place_)) {
        saved_ = &event;
        totals_.pick_save_time.add_sample(event.time - place_->time);
        if (const Interval& measured = context_.measured; measured.contains_time(event.time)) {
          ++totals_.saved_picks[{event.site, (event.time - measured.start) / kPickRateWindow}];
        }
      }
    }
  }

  void check_feed_records() {
    // The consumer skips only what the feed marks, so it must get each physical pick once.
    const bool has_run_twice = place_count_ > 1;
    for (const FeedRecord& record : task_.feed_records) {
      const FeedEntry& entry = record.entry;
      const FeedRecord* earlier = std::find_if(
          std::as_const(task_.feed_records).data(), &record, [&](const FeedRecord& other) {
            return (other.is_final && record.is_final) ||
                   (other.is_consumed && record.is_consumed && !has_run_twice) ||
                   (is_retained(resets_, other.first_read, record.first_read.end) &&
                    !is_brought_back(other, record));
          });
      if (earlier != &record) {
        report_violation(get_last_time(), "P3",
                         fmt::format("the pick is counted at feed positions {} and {}",
                                     earlier->entry.position, entry.position));
      } else if (!was_picked(entry)) {
        report_violation(get_last_time(), "P3",
                         fmt::format("robot={} did not physically pick the saved attempt={}",
                                     entry.robot_id, entry.attempt));
      }
    }
  }

  // Requires a complete final read.
  void check_final_state() {
    using enum TaskState;
    const TaskState state = final_read_ != nullptr ? final_read_->state : kMissing;
    FleetCounters& fleet = totals_.fleet;
    fleet.picks_saved += task_.is_in_final_feed ? 1 : 0;
    fleet.picks_in_doubt += state == kInDoubt ? 1 : 0;
    fleet.tasks_unfinished += state == kQueued || state == kAssigned || state == kStarted ? 1 : 0;
    fleet.picked_unpinned_tasks += state == kPicked && is_unpinned() ? 1 : 0;
    if (state == kMissing && must_observe(acceptances_, {kEndOfTime, kEndOfTime})) {
      ++fleet.tasks_lost;
      report_violation(acceptances_.front().end, "P5",
                       "the task was accepted and is not in the final read");
    }
    const bool is_known = !task_.submits.empty() || !task_.steps.empty();  // Not preloaded.
    if (state == kPicked && is_known && !task_.is_in_final_feed && !task_.may_precede_feed) {
      report_violation(get_last_time(), "P3", "the task is Picked, and the final feed lacks it");
    }
    if (state != kPicked && grasp_ != nullptr) {
      check_unsaved_pick(state);
    }
  }

 private:
  [[nodiscard]] bool is_accepted() const { return !acceptances_.empty(); }
  [[nodiscard]] bool is_unpinned() const {
    return !task_.submits.empty() && task_.submits.front().pinned_robot_id < 0;
  }
  [[nodiscard]] Duration get_last_time() const {
    return task_.steps.empty() ? context_.measured.end : task_.steps.back().time;
  }

  [[nodiscard]] bool must_observe(const std::vector<Interval>& confirmations,
                                  const Interval& read) const {
    return std::ranges::any_of(confirmations, [&](const Interval& confirmation) {
      return confirmation.end < read.start && is_retained(resets_, confirmation, read.end);
    });
  }

  // Whether a reset can have erased the permit of `grasp`, and the operator then accepted its robot
  // by name in a generation up to `max_generation`.
  [[nodiscard]] bool is_accepted_risk(const PickEvent& grasp, std::uint32_t max_generation) const {
    const auto is_erased_permit = [&](const PickEvent& step) {
      return step.step == PickStep::kPermit && is_same_attempt(step, grasp) &&
             !is_retained(resets_, {find_first_step(grasp).time, step.time}, kEndOfTime);
    };
    const auto accepts_robot = [&](const ResumeEvent& resume) {
      return kAttemptSeries.get_generation(grasp.attempt) < resume.generation &&
             resume.generation <= max_generation &&
             std::ranges::count(resume.accepted_robot_ids, grasp.robot_id) > 0;
    };
    return std::ranges::any_of(resumes_, accepts_robot) &&
           std::ranges::any_of(task_.steps, is_erased_permit);
  }

  // The releases that wrote history versions 1 and 2 resumed a restored site without an operator,
  // and promised P3 only for the picks that a robot could report by `time`.
  [[nodiscard]] bool is_unreported_in_old_release(const PickEvent& grasp, Duration time) const {
    return context_.history_version < 3 && may_be_erased() &&
           may_miss_report(context_, grasp, time);
  }

  [[nodiscard]] const PickEvent& find_first_step(const PickEvent& event) const {
    return *std::ranges::find_if(
        task_.steps, [&](const PickEvent& step) { return is_same_attempt(step, event); });
  }

  // Whether the promises allow `second` after `first` has moved the item: the operator accepted
  // that risk, or the item moved while the operator's requeue was in flight.
  [[nodiscard]] bool may_run_again(const PickEvent& first, const PickEvent& second) const {
    const std::uint32_t generation = kAttemptSeries.get_generation(second.attempt);
    if (is_accepted_risk(first, generation) ||
        (kAttemptSeries.get_generation(first.attempt) != generation &&
         is_unreported_in_old_release(first, second.time))) {
      return true;
    }
    std::map<std::uint64_t, Interval>
        requeues;  // By attempt; from the first request to status 200.
    for (const ResolveEvent& resolve : task_.resolves) {
      if (resolve.resolution == TaskState::kQueued && resolve.status / 100 != 4 &&
          first.attempt <= resolve.attempt && resolve.attempt < second.attempt) {
        Interval& interval =
            requeues.try_emplace(resolve.attempt, Interval{resolve.time, kEndOfTime}).first->second;
        interval.start = std::min(interval.start, resolve.time);
        interval.end = resolve.status == 200 ? get_interval(resolve).end : interval.end;
      }
    }
    return std::ranges::any_of(
        requeues, [&](const auto& entry) { return entry.second.contains_time(first.time); });
  }

  // Whether the restore of a newer backup has replaced `erased` by `original`, which the consumer
  // has skipped.
  [[nodiscard]] bool is_brought_back(const FeedRecord& original, const FeedRecord& erased) const {
    return !original.is_consumed &&
           !is_retained(resets_, erased.first_read, original.first_read.end);
  }

  [[nodiscard]] bool was_picked(const FeedEntry& entry) const {
    return std::ranges::any_of(task_.steps,
                               [&](const PickEvent& event) {
                                 return event.step == PickStep::kPlace &&
                                        is_same_attempt(event, entry);
                               }) ||
           std::ranges::any_of(task_.resolves, [&](const ResolveEvent& resolve) {
             return resolve.resolution == TaskState::kPicked && resolve.attempt == entry.attempt &&
                    resolve.status / 100 != 4;
           });
  }

  // Whether `step` occurs in `event`'s attempt before `event`.
  [[nodiscard]] bool has_earlier_step(const PickEvent& event, PickStep step) const {
    return std::any_of(std::as_const(task_.steps).data(), &event, [&](const PickEvent& other) {
      return other.step == step && is_same_attempt(other, event);
    });
  }

  void check_permit(const PickEvent& event) {
    if (permit_holders_.try_emplace(event.attempt, event.robot_id).first->second !=
        event.robot_id) {
      report_step(event, "got the permit of another robot's attempt");
    }
  }

  void check_grasp(const PickEvent& event) {
    if (!has_earlier_step(event, PickStep::kPermit)) {
      report_step(event, "closed its gripper without a permit");
    }
    if (std::ranges::any_of(task_.resolves, [&](const ResolveEvent& resolve) {
          return resolve.resolution == TaskState::kCancelled && resolve.status == 200 &&
                 must_observe({get_interval(resolve)}, {event.time, event.time}) &&
                 !(context_.history_version < 3 && may_be_erased());
        })) {
      report_step(event, "grasped for a cancelled task");
    }
    if (grasp_ != nullptr && !may_run_again(*grasp_, event)) {
      report_step(event, "grasped an item that had been moved already");
    } else if (has_earlier_step(event, PickStep::kFailedGrasp)) {
      report_step(event, "used one permit twice");
    }
    if (!task_.submits.empty() && !is_unpinned() &&
        task_.submits.front().pinned_robot_id != event.robot_id) {
      report_step(event, "grasped for a task that names another robot");
    }
    if (const auto zone = find_required_zone(*context_.scenario, task_);
        zone && zone != find_zone(*context_.scenario, site_, event.robot_id)) {
      report_step(event, "grasped for a task that requires " + *zone);
    }
    if (event.step == PickStep::kGrasp && (grasp_ == nullptr || may_run_again(*grasp_, event))) {
      ++allowed_place_count_;
      grasp_ = &event;
    }
  }

  void check_place(const PickEvent& event) {
    ++totals_.fleet.picks_physical;
    ++totals_.get_bin(event.time).counters.picks;
    if (++place_count_ > std::max(allowed_place_count_, 1)) {
      report_step(event, "completed a second physical pick");
      return;
    }
    if (!has_earlier_step(event, PickStep::kGrasp)) {
      report_step(event, "placed an item without a grasp");
    }
    place_ = &event;
    saved_ = nullptr;
  }

  // Whether `saved_` can duplicate the acknowledgement of an "unknown" outcome that preceded the
  // place. Only a new boot reports that outcome, after a restart, a clone or a ledger reset.
  [[nodiscard]] bool may_repeat_acknowledgement() const {
    return has_earlier_step(*place_, PickStep::kSaved) &&
           (has_restarted(context_, site_, place_->robot_id,
                          {find_first_step(*place_).time, place_->time}) ||
            std::ranges::any_of(resets_,
                                [&](const auto& reset) { return reset.time < place_->time; }));
  }

  // The item has moved, and the final state is not Picked.
  void check_unsaved_pick(TaskState state) {
    const Duration read_time = final_read_ != nullptr ? final_read_->time : kEndOfTime;
    if (grasp_->time >= read_time || is_unreported_in_old_release(*grasp_, read_time) ||
        (is_accepted_risk(*grasp_, kMaxGeneration) &&
         has_restarted(context_, site_, grasp_->robot_id, {grasp_->time, read_time}))) {
      return;
    }
    // After a restart, the outcome that was acknowledged may be "unknown" instead of "picked".
    if (saved_ != nullptr && saved_->time < read_time &&
        is_retained(resets_, {place_->time, saved_->time}, read_time) &&
        !may_repeat_acknowledgement() &&
        !has_restarted(context_, site_, place_->robot_id, {place_->time, saved_->time})) {
      report_step(*saved_, fmt::format("was told that its pick is saved, but the final state is {}",
                                       get_state_name(state)));
      return;
    }
    const bool is_in_progress = place_ == nullptr || place_->time > read_time - kReportTime;
    if (state != TaskState::kInDoubt && !(state == TaskState::kStarted && is_in_progress)) {
      report_step(place_ != nullptr ? *place_ : *grasp_,
                  fmt::format("moved the item, but the final state is {}", get_state_name(state)));
    }
  }

  // Whether a reset can have erased the task, and with it the attempt that moved the item.
  [[nodiscard]] bool may_be_erased() const {
    return std::ranges::any_of(resets_, [&](const LedgerResetEvent& reset) {
      return !task_.submits.empty() && task_.submits.front().time <= reset.time &&
             !must_observe(acceptances_, {reset.time, reset.time});
    });
  }

  void report_step(const PickEvent& event, std::string_view description) {
    totals_.add_violation(make_step_violation(*context_.scenario, "P3", event, description));
  }

  void report_violation(Duration time, const char* promise, std::string message) {
    totals_.add_violation(
        {time, promise, "", qualify_name(*context_.scenario, site_, task_id_), std::move(message)});
  }

  const RunContext& context_;
  std::uint32_t site_;
  const std::string& task_id_;
  TaskEvents& task_;
  const std::vector<LedgerResetEvent>& resets_;
  const std::vector<ResumeEvent>& resumes_;
  Totals& totals_;
  std::vector<Interval> acceptances_;
  std::vector<Interval> pick_reads_;                       // They showed the task as picked.
  std::map<std::uint64_t, std::uint32_t> permit_holders_;  // By attempt.
  int place_count_ = 0;
  int allowed_place_count_ = 0;
  const TaskReadEvent* final_read_ = nullptr;
  const PickEvent* grasp_ = nullptr;  // The last allowed one that moved the item.
  const PickEvent* place_ = nullptr;
  const PickEvent* saved_ = nullptr;  // The first acknowledgement after place_.
};

}  // namespace

bool is_retained(const std::vector<LedgerResetEvent>& resets, const Interval& confirmation,
                 Duration time) {
  return std::ranges::none_of(resets, [&](const LedgerResetEvent& reset) {
    return confirmation.end >= reset.retained_time && confirmation.start <= reset.time &&
           reset.time <= time;
  });
}

bool has_restarted(const RunContext& context, std::uint32_t site, std::uint32_t robot_id,
                   const Interval& interval) {
  return std::ranges::any_of(context.faults, [&](const AppliedFault& applied) {
    const FaultKind kind = applied.fault->kind;
    return (kind == FaultKind::kRobotRestart || kind == FaultKind::kRobotClone ||
            kind == FaultKind::kRobotRevoke ||
            (kind == FaultKind::kRobotTakeover &&
             has_power_on(context, applied, robot_id, interval.start))) &&
           applied.interval.start <= interval.end && interval.start <= applied.interval.end &&
           includes_robot_id(context, applied, site, robot_id);
  });
}

std::optional<std::string> find_required_zone(const Scenario& scenario, const TaskEvents& task) {
  if (task.submits.empty() || task.submits.front().pinned_robot_id >= 0) {
    return std::nullopt;
  }
  return find_task_zone(scenario, task.submits.front().site, task.submits.front().task_id);
}

std::set<std::uint64_t> list_retried_attempts(const TaskEvents& task) {
  std::set<std::uint64_t> attempts;
  for (const ResolveEvent& resolve : task.resolves) {
    if (resolve.resolution == kRetryResolution && resolve.status / 100 != 4) {
      attempts.insert(resolve.attempt);
    }
  }
  return attempts;
}

Violation make_step_violation(const Scenario& scenario, const char* promise, const PickEvent& event,
                              std::string_view description) {
  return {event.time, promise, qualify_name(scenario, event.site, std::to_string(event.robot_id)),
          qualify_name(scenario, event.site, event.task_id),
          fmt::format("in attempt={} the robot {}", event.attempt, description)};
}

void check_site(const RunContext& context, std::uint32_t site, SiteEvents& events, Totals& totals) {
  const bool has_final_read = check_feed(context, site, events, totals);
  if (!has_final_read) {
    totals.errors.push_back(fmt::format("the final read of {} is incomplete",
                                        qualify_name(*context.scenario, site, "picks")));
  }
  const bool is_shared = context.scenario->tasks.run_id != 0;
  const std::string id_prefix = get_task_id_prefix(context.scenario->tasks);
  for (auto& [task_id, task] : events.tasks) {
    // The history holds only a part of the life of another client's task.
    if (is_shared && !task_id.starts_with(id_prefix)) {
      continue;
    }
    TaskCheck check(context, site, task_id, task, events, totals);
    check.check_submits();
    check.check_reads();
    check.check_steps();
    check.check_feed_records();
    if (has_final_read) {
      check.check_final_state();
    }
  }
}

}  // namespace fleetbrain::sim

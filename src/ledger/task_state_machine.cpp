#include "ledger/task_state_machine.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "ledger/responses.h"
#include "ledger/state_records.h"

namespace fleetbrain {
namespace {

using enum proto::TaskState;
using proto::Outcome;

constexpr std::size_t kMaxOpenPayloadBytes = 128 << 20;
// One robot's pinned tasks may fill this fraction of the site's queue.
constexpr std::uint32_t kPinnedQueueDivisor = 10;

enum class OutcomeTarget : std::uint8_t { kNone, kCurrentAttempt, kLateAttempt, kUnknownTask };

std::uint64_t get_attempt_generation(std::uint64_t attempt) {
  return kAttemptSeries.get_generation(attempt);
}

// The texts are canonical except for numbers: 2 and 2.0 reach the policy as they were written.
bool is_same_payload(const std::string& left, const std::string& right) {
  const auto parse_payload = [](const std::string& text) {
    return nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  };
  return left == right || parse_payload(left) == parse_payload(right);
}

bool has_same_content(const proto::Task& left, const proto::Task& right) {
  return left.has_pinned_robot_id() == right.has_pinned_robot_id() &&
         left.pinned_robot_id() == right.pinned_robot_id() && left.priority() == right.priority() &&
         is_same_payload(left.payload(), right.payload());
}

auto find_unreported_attempt(const proto::Task& task, std::uint64_t attempt) {
  return std::ranges::find(task.unreported_attempts(), attempt, &proto::UnreportedAttempt::attempt);
}

// Whether `attempt` can be one that a restore has erased from the task's record.
bool precedes_restore(const proto::Task& task, std::uint64_t attempt) {
  const auto is_later = [&](std::uint64_t restored_attempt) {
    return get_attempt_generation(attempt) < get_attempt_generation(restored_attempt);
  };
  if (task.doubt_reason() == proto::DOUBT_REASON_LEDGER_RESTORED) {
    return is_later(task.attempt());
  }
  return std::ranges::any_of(task.unreported_attempts(), [&](const auto& unreported) {
    return !unreported.has_robot_id() && is_later(unreported.attempt());
  });
}

// Whether the pick of `attempt` was made before a restore, and the task's record does not show it.
// That includes a task that the restore erased, and that was then submitted again.
bool is_unrecorded_pick(const proto::Task& task, std::uint64_t attempt, std::uint32_t generation) {
  const std::uint64_t attempt_generation = get_attempt_generation(attempt);
  if (task.state() != TASK_STATE_PICKED) {
    return attempt_generation < generation;
  }
  const bool was_picked_later =
      task.has_robot_id() && attempt_generation < get_attempt_generation(task.attempt());
  return precedes_restore(task, attempt) ||
         (was_picked_later && task.alarm() != proto::ALARM_PICKED_TWICE);
}

void add_unreported_attempt(proto::Task& task, proto::TaskState resolution) {
  proto::UnreportedAttempt& unreported = *task.add_unreported_attempts();
  unreported.set_attempt(task.attempt());
  unreported.set_resolution(resolution);
  if (task.has_robot_id()) {
    unreported.set_robot_id(task.robot_id());
  }
}

OutcomeTarget classify_outcome(const std::optional<proto::Task>& task, std::uint32_t generation,
                               RobotId robot_id, const Outcome& outcome) {
  const std::uint64_t attempt = outcome.key().attempt();
  const bool is_picked = outcome.kind() == Outcome::KIND_PICKED;
  const bool is_known = is_picked || outcome.kind() == Outcome::KIND_FAILED ||
                        outcome.kind() == Outcome::KIND_PERMIT_UNUSED;
  if (!task) {
    const bool may_be_lost =
        get_attempt_generation(attempt) < generation && !outcome.key().task_id().empty();
    return is_picked && may_be_lost ? OutcomeTarget::kUnknownTask : OutcomeTarget::kNone;
  }
  if (is_open(task->state()) && task->attempt() == attempt && task->has_robot_id() &&
      task->robot_id() == robot_id.value) {
    return is_known || task->state() != TASK_STATE_IN_DOUBT ? OutcomeTarget::kCurrentAttempt
                                                            : OutcomeTarget::kNone;
  }
  if (const auto unreported = find_unreported_attempt(*task, attempt);
      unreported != task->unreported_attempts().end()) {
    return is_known && unreported->has_robot_id() && unreported->robot_id() == robot_id.value
               ? OutcomeTarget::kLateAttempt
               : OutcomeTarget::kNone;
  }
  // A failure from before a restore settles nothing, because a further attempt may have followed.
  return is_picked && is_unrecorded_pick(*task, attempt, generation) ? OutcomeTarget::kLateAttempt
                                                                     : OutcomeTarget::kNone;
}

// Removes the entry of `attempt`, if any, and returns its resolution.
std::optional<proto::TaskState> take_unreported_attempt(proto::Task& task, std::uint64_t attempt) {
  auto& attempts = *task.mutable_unreported_attempts();
  auto entry = find_unreported_attempt(task, attempt);
  std::optional<proto::TaskState> resolution;
  if (entry != attempts.cend()) {
    resolution = entry->resolution();
    attempts.erase(entry);
  }
  return resolution;
}

// Removes the entries that restores have left. Returns the resolution of the last.
std::optional<proto::TaskState> take_restored_attempts(proto::Task& task) {
  std::optional<proto::TaskState> resolution;
  auto& attempts = *task.mutable_unreported_attempts();
  for (auto entry = attempts.begin(); entry != attempts.end();) {
    resolution = entry->has_robot_id() ? resolution : entry->resolution();
    entry = entry->has_robot_id() ? entry + 1 : attempts.erase(entry);
  }
  return resolution;
}

proto::LedgerResponse make_state_conflict(const proto::Task& task, std::string_view requirement) {
  return make_error_response(
      proto::LedgerResponse::STATUS_CONFLICT,
      fmt::format("task id={} has state={} and attempt={}: {}", task.id(),
                  get_task_state_name(task.state()), task.attempt(), requirement));
}

}  // namespace

proto::AttemptKey get_attempt_key(const proto::Task& task) {
  proto::AttemptKey key;
  key.set_task_id(task.id());
  key.set_attempt(task.attempt());
  return key;
}

bool is_new_outcome(const TaskTable& tasks, std::uint32_t generation, RobotId robot_id,
                    const Outcome& outcome) {
  return classify_outcome(tasks.find_task(outcome.key().task_id()), generation, robot_id,
                          outcome) != OutcomeTarget::kNone;
}

proto::SubmitResult TaskStateMachine::submit_task(proto::Task&& task) {
  proto::SubmitResult result;
  if (const std::optional<proto::Task> existing = tasks_.find_task(task.id())) {
    if (has_same_content(*existing, task) || existing->alarm() == proto::ALARM_UNKNOWN_TASK) {
      result.set_kind(proto::SubmitResult::KIND_DUPLICATE);
      result.set_state(existing->state());
    } else {
      result.set_kind(proto::SubmitResult::KIND_CONFLICT);
      result.set_error_message(fmt::format("task id={} exists with different content", task.id()));
    }
    return result;
  }
  if (std::optional<std::string> limit = find_queue_limit(task)) {
    result.set_kind(proto::SubmitResult::KIND_QUEUE_FULL);
    result.set_error_message(std::move(*limit));
    return result;
  }
  task.set_queue_order(history_.count_submission(command_.time_ms()));
  task.set_submit_time_ms(command_.time_ms());
  tasks_.store_task(std::move(task), std::nullopt);
  return result;
}

proto::LedgerResponse TaskStateMachine::cancel_task(std::string_view task_id) {
  std::optional<proto::Task> task = tasks_.find_task(task_id);
  if (!task) {
    return make_task_not_found_response(task_id);
  }
  if (task->state() == TASK_STATE_QUEUED || task->state() == TASK_STATE_ASSIGNED) {
    change_state(std::move(*task), TASK_STATE_CANCELLED);
  } else if (task->state() != TASK_STATE_CANCELLED) {
    return make_state_conflict(*task, "only a queued or assigned task can be cancelled");
  }
  return make_task_response(*tasks_.find_task(task_id));
}

proto::LedgerResponse TaskStateMachine::resolve_task(const proto::ResolveRequest& request) {
  std::optional<proto::Task> task = tasks_.find_task(request.id());
  if (!task) {
    return make_task_not_found_response(request.id());
  }
  if (task->state() != TASK_STATE_IN_DOUBT || task->attempt() != request.attempt()) {
    const auto unreported = find_unreported_attempt(*task, request.attempt());
    const bool is_repeated =
        unreported != task->unreported_attempts().end()
            ? unreported->resolution() == request.resolution()
            : task->attempt() == request.attempt() && task->state() == request.resolution();
    return is_repeated ? make_task_response(std::move(*task))
                       : make_state_conflict(
                             *task, fmt::format("attempt={} is not in doubt", request.attempt()));
  }
  add_unreported_attempt(*task, request.resolution());
  if (request.resolution() == TASK_STATE_PICKED) {
    append_pick(*task, /*is_resolved_by_operator=*/true);
  }
  change_state(std::move(*task), request.resolution());
  return make_task_response(*tasks_.find_task(request.id()));
}

void TaskStateMachine::assign_next_task(RobotId robot_id, BootCount boot_count) {
  std::optional<proto::Task> next_task = tasks_.find_next_task(robot_id);
  if (!next_task || tasks_.find_robot_task(robot_id) != nullptr) {
    return;
  }
  proto::Task& task = *next_task;
  task.set_attempt(kAttemptSeries.get_next_number(task.attempt(), history_.get_generation()));
  task.set_robot_id(robot_id.value);
  task.set_boot_count(boot_count.value);
  change_state(std::move(task), TASK_STATE_ASSIGNED);
}

void TaskStateMachine::start_attempt(RobotId robot_id, BootCount boot_count,
                                     const proto::AttemptKey& key) {
  const proto::Task* task = tasks_.find_robot_task(robot_id);
  if (task != nullptr && task->state() == TASK_STATE_ASSIGNED && is_same_attempt(*task, key) &&
      task->boot_count() == boot_count.value) {
    change_state(*task, TASK_STATE_STARTED);
  }
}

void TaskStateMachine::release_attempt(RobotId robot_id, const proto::AttemptRelease& release) {
  const proto::Task* current = tasks_.find_robot_task(robot_id);
  if (current == nullptr || current->state() != release.expected_state() ||
      !is_same_attempt(*current, release.key())) {
    return;
  }
  if (current->state() == TASK_STATE_ASSIGNED) {
    change_state(*current, TASK_STATE_QUEUED);
    return;
  }
  proto::Task task = *current;
  task.set_doubt_reason(release.doubt_reason());
  change_state(std::move(task), TASK_STATE_IN_DOUBT);
}

void TaskStateMachine::withdraw_assignment(RobotId robot_id) {
  const proto::Task* task = tasks_.find_robot_task(robot_id);
  if (task != nullptr && task->state() == TASK_STATE_ASSIGNED) {
    change_state(*task, TASK_STATE_QUEUED);
  }
}

void TaskStateMachine::record_outcome(RobotId robot_id, const Outcome& outcome) {
  std::optional<proto::Task> task = tasks_.find_task(outcome.key().task_id());
  switch (classify_outcome(task, history_.get_generation(), robot_id, outcome)) {
    case OutcomeTarget::kCurrentAttempt:
      return record_current_outcome(std::move(*task), outcome.kind());
    case OutcomeTarget::kLateAttempt:
      return record_late_outcome(std::move(*task), robot_id, outcome);
    case OutcomeTarget::kUnknownTask:
      return record_unknown_pick(robot_id, outcome.key());
    case OutcomeTarget::kNone:
      return;
  }
}

void TaskStateMachine::doubt_open_tasks() {
  for (const std::string& task_id : tasks_.get_open_task_ids()) {
    proto::Task task = *tasks_.find_task(task_id);
    task.set_attempt(kAttemptSeries.get_next_number(task.attempt(), history_.get_generation()));
    task.clear_robot_id();
    task.set_doubt_reason(proto::DOUBT_REASON_LEDGER_RESTORED);
    change_state(std::move(task), TASK_STATE_IN_DOUBT);
  }
}

std::optional<std::string> TaskStateMachine::find_queue_limit(const proto::Task& task) const {
  const std::uint32_t max_count = command_.max_queued_tasks();
  if (tasks_.get_task_count(TASK_STATE_QUEUED) >= max_count) {
    return fmt::format("the site's queue is full: max_queued_tasks={}", max_count);
  }
  if (tasks_.get_payload_bytes() + task.payload().size() > kMaxOpenPayloadBytes) {
    return fmt::format("the site's queue is full: its payloads are limited to {} bytes",
                       kMaxOpenPayloadBytes);
  }
  const std::uint32_t max_pinned_count = std::max(1U, max_count / kPinnedQueueDivisor);
  if (task.has_pinned_robot_id() &&
      tasks_.get_pinned_queue_size(RobotId{task.pinned_robot_id()}) >= max_pinned_count) {
    return fmt::format("the queue of robot={} is full: it is limited to {} tasks",
                       task.pinned_robot_id(), max_pinned_count);
  }
  return std::nullopt;
}

void TaskStateMachine::record_current_outcome(proto::Task task, Outcome::Kind kind) {
  proto::TaskState state = TASK_STATE_QUEUED;
  if (kind == Outcome::KIND_PICKED) {
    append_pick(task, /*is_resolved_by_operator=*/false);
    state = TASK_STATE_PICKED;
  } else if (kind == Outcome::KIND_FAILED) {
    task.set_failed_attempt_count(task.failed_attempt_count() + 1);
    state = task.failed_attempt_count() >= command_.max_attempts() ? TASK_STATE_FAILED : state;
  } else if (kind != Outcome::KIND_PERMIT_UNUSED && task.state() == TASK_STATE_STARTED) {
    // Without `started` there was no permit, so the item cannot have moved.
    task.set_doubt_reason(proto::DOUBT_REASON_ROBOT_UNSURE);
    state = TASK_STATE_IN_DOUBT;
  }
  change_state(std::move(task), state);
}

void TaskStateMachine::record_late_outcome(proto::Task task, RobotId robot_id,
                                           const Outcome& outcome) {
  const proto::TaskState state = task.state();
  const bool is_picked = outcome.kind() == Outcome::KIND_PICKED;
  std::optional<proto::TaskState> resolution =
      take_unreported_attempt(task, outcome.key().attempt());
  if (is_picked && precedes_restore(task, outcome.key().attempt())) {
    const std::optional<proto::TaskState> restored_resolution = take_restored_attempts(task);
    resolution = resolution == TASK_STATE_PICKED ? resolution : restored_resolution;
  }
  if (!is_picked || state == TASK_STATE_PICKED) {
    // The report changes no state, but it can contradict the pick that the feed holds.
    if (is_picked != (resolution == TASK_STATE_PICKED)) {
      set_alarm(task, is_picked ? proto::ALARM_PICKED_TWICE : proto::ALARM_NOT_PICKED);
    }
    tasks_.store_task(std::move(task), state);
    return;
  }
  if (!is_open(state)) {
    set_alarm(task, proto::ALARM_PICKED_AFTER_CLOSE);
  } else if (state >= TASK_STATE_STARTED && task.has_robot_id()) {
    set_alarm(task, proto::ALARM_PICKED_AFTER_RESTART);
    add_unreported_attempt(task, TASK_STATE_STARTED);
  }
  task.set_attempt(outcome.key().attempt());
  task.set_robot_id(robot_id.value);
  append_pick(task, /*is_resolved_by_operator=*/false);
  change_state(std::move(task), TASK_STATE_PICKED);
}

// The task was submitted after the restored backup. Its record stops a resubmission from running.
void TaskStateMachine::record_unknown_pick(RobotId robot_id, const proto::AttemptKey& key) {
  proto::Task task;
  task.set_id(key.task_id());
  task.set_state(TASK_STATE_PICKED);
  task.set_attempt(key.attempt());
  task.set_robot_id(robot_id.value);
  task.set_submit_time_ms(command_.time_ms());
  set_alarm(task, proto::ALARM_UNKNOWN_TASK);
  append_pick(task, /*is_resolved_by_operator=*/false);
  tasks_.store_task(std::move(task), std::nullopt);
}

void TaskStateMachine::append_pick(proto::Task& task, bool is_resolved_by_operator) {
  proto::Pick pick;
  pick.set_task_id(task.id());
  if (task.has_robot_id()) {
    pick.set_robot_id(task.robot_id());
  }
  pick.set_attempt(task.attempt());
  pick.set_save_time_ms(command_.time_ms());
  pick.set_is_resolved_by_operator(is_resolved_by_operator);
  task.set_pick_sequence(history_.append_pick(pick));
}

void TaskStateMachine::set_alarm(proto::Task& task, proto::Alarm alarm) {
  task.set_alarm(alarm);
  proto::SiteRecord& record = history_.modify_record();
  record.set_alarm_count(record.alarm_count() + 1);
}

void TaskStateMachine::change_state(proto::Task task, proto::TaskState state) {
  const proto::TaskState previous_state = task.state();
  task.set_state(state);
  task.set_update_delay_ms(command_.time_ms() - task.submit_time_ms());
  if (state != TASK_STATE_IN_DOUBT) {
    task.clear_doubt_reason();
  }
  if (state == TASK_STATE_QUEUED) {
    task.clear_robot_id();
    task.clear_boot_count();
  }
  count_transition(previous_state, state);
  tasks_.store_task(std::move(task), previous_state);
}

void TaskStateMachine::count_transition(proto::TaskState previous_state, proto::TaskState state) {
  const auto get_change = [&](proto::TaskState counted_state) {
    return int{state == counted_state} - int{previous_state == counted_state};
  };
  const int failed_change = get_change(TASK_STATE_FAILED);
  const int cancelled_change = get_change(TASK_STATE_CANCELLED);
  if (failed_change == 0 && cancelled_change == 0) {
    return;
  }
  proto::SiteRecord& record = history_.modify_record();
  record.set_failed_count(record.failed_count() + failed_change);
  record.set_cancelled_count(record.cancelled_count() + cancelled_change);
  proto::DayCounts& counts = history_.modify_day_counts(command_.time_ms());
  counts.set_failed_count(counts.failed_count() + std::max(failed_change, 0));
  counts.set_cancelled_count(counts.cancelled_count() + std::max(cancelled_change, 0));
}

}  // namespace fleetbrain

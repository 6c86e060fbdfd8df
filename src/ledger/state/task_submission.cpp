#include "ledger/state/task_submission.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>

#include "ledger/numbering/generation.h"
#include "ledger/state/task_retention.h"

namespace fleetbrain {
namespace {

using enum proto::TaskState;

constexpr std::size_t kMaxOpenPayloadBytes = 128 << 20;
// One robot's pinned tasks may fill this fraction of the site's queue.
constexpr std::uint32_t kPinnedQueueDivisor = 10;
// A task is urgent if less than this fraction of the queue has its priority or a higher one.
constexpr std::size_t kUrgentQueueDivisor = 10;
// Bounds the time of one assignment, and of one status.
constexpr std::size_t kMaxQueueCount = 20'000;

// nlohmann::json's own comparison converts an integer to a double, or to the other signedness.
bool is_same_value(const nlohmann::json& left, const nlohmann::json& right) {
  static_assert(std::numeric_limits<long double>::digits >= 64);
  if (left.is_number() && right.is_number()) {
    return left.get<long double>() == right.get<long double>();
  }
  return left == right && (left.is_primitive() ||
                           std::equal(left.begin(), left.end(), right.begin(), is_same_value));
}

// The texts are canonical except for numbers: 2 and 2.0 reach the policy as they were written.
bool is_same_payload(const std::string& left, const std::string& right) {
  const auto parse_payload = [](const std::string& text) {
    return nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  };
  return left == right || is_same_value(parse_payload(left), parse_payload(right));
}

std::int32_t get_submitted_priority(const proto::Task& task) {
  return task.has_submitted_priority() ? task.submitted_priority() : task.priority();
}

bool has_same_content(const proto::Task& left, const proto::Task& right) {
  return get_requirement(left) == get_requirement(right) &&
         get_submitted_priority(left) == get_submitted_priority(right) &&
         left.group() == right.group() && left.due_time_ms() == right.due_time_ms() &&
         is_same_payload(left.payload(), right.payload());
}

// An urgent task may exceed each limit by half.
std::optional<std::string> find_exceeded_limit(const TaskTransaction& transaction,
                                               const proto::Task& task, bool is_urgent) {
  const auto exceeds_limit = [&](std::size_t value, std::size_t limit) {
    return value > limit + (is_urgent ? (limit + 1) / 2 : 0);
  };
  const TaskTable& tasks = transaction.tasks;
  const std::uint32_t max_count = transaction.command.max_queued_tasks();
  if (exceeds_limit(tasks.get_task_count(TASK_STATE_QUEUED) + 1, max_count)) {
    return fmt::format("the site's queue is full: max_queued_tasks={}", max_count);
  }
  if (exceeds_limit(tasks.get_payload_bytes() + get_content_bytes(task), kMaxOpenPayloadBytes)) {
    return fmt::format("the site's queue is full: its payloads are limited to {} bytes",
                       kMaxOpenPayloadBytes);
  }
  const std::uint32_t max_pinned_count = std::max(1U, max_count / kPinnedQueueDivisor);
  if (task.has_pinned_robot_id() &&
      exceeds_limit(tasks.get_pinned_queue_size(RobotId{task.pinned_robot_id()}) + 1,
                    max_pinned_count)) {
    return fmt::format("the queue of robot={} is full: it is limited to {} tasks",
                       task.pinned_robot_id(), max_pinned_count);
  }
  if (!task.labels().empty() && exceeds_limit(tasks.get_queue_count() + 1, kMaxQueueCount) &&
      !tasks.has_queue(get_requirement(task))) {
    return fmt::format(
        "the site's queue is full: it is limited to {} combinations of robot and labels",
        kMaxQueueCount);
  }
  return std::nullopt;
}

// Ledger version 1, whose generations were counted, recreated a task without lacks_content, so its
// content stays unknown. Version 2 treated every recreated task so.
bool accepts_any_content(const TaskTransaction& transaction, const proto::Task& task) {
  return task.alarm() == proto::ALARM_UNKNOWN_TASK &&
         (!transaction.has_version_3() ||
          (has_same_content(task, {}) &&
           transaction.history.make_cursor(task.pick_sequence()).generation() <=
               kMaxCountedGeneration));
}

// Completes a task that a robot's report has recreated after a restore.
void restore_content(TaskTransaction& transaction, proto::Task existing,
                     const proto::Task& submitted) {
  const proto::TaskState state = existing.state();
  existing.clear_priority();
  existing.clear_submitted_priority();
  existing.MergeFrom(submitted);
  existing.clear_lacks_content();
  existing.set_queue_order(transaction.history.count_submission(transaction.command.time_ms()));
  transaction.tasks.get_groups().record_transition(existing, std::nullopt, state);
  transaction.tasks.store_task(std::move(existing), state);
}

}  // namespace

std::optional<std::string> find_queue_limit(const TaskTransaction& transaction,
                                            const proto::Task& task) {
  std::optional<std::string> limit = find_exceeded_limit(transaction, task, /*is_urgent=*/false);
  if (limit && transaction.has_version_3() &&
      transaction.tasks.count_queued_tasks(task.priority()) * kUrgentQueueDivisor <
          transaction.tasks.get_task_count(TASK_STATE_QUEUED)) {
    return find_exceeded_limit(transaction, task, /*is_urgent=*/true);
  }
  return limit;
}

proto::SubmitResult submit_task(TaskTransaction& transaction, proto::Task&& task) {
  proto::SubmitResult result;
  if (const std::optional<proto::Task> existing = transaction.tasks.find_task(task.id())) {
    if (may_have_been_purged(transaction.history, *existing,
                             transaction.command.expired_before_ms())) {
      result.set_kind(proto::SubmitResult::KIND_CONFLICT);
      result.set_error_message(fmt::format(
          "task id={} has expired, and a recovery may have erased its purge; to reuse the id, run "
          "`ledger archive` after `ledger resume`, and submit it again",
          task.id()));
    } else if (may_have_closed_and_been_purged(transaction.history, *existing,
                                               transaction.command.expired_before_ms())) {
      result.set_kind(proto::SubmitResult::KIND_CONFLICT);
      result.set_error_message(
          fmt::format("task id={} is older than the retention period, and a recovery may have "
                      "erased its end and its purge; submit it again after every robot has "
                      "reported. If it is still refused, a pick or a doubt of this id can be that "
                      "of the submitted task: cancel it, and use another id only if that succeeds "
                      "or the submitted task has not run",
                      task.id()));
    } else if (existing->lacks_content() || has_same_content(*existing, task) ||
               accepts_any_content(transaction, *existing)) {
      if (existing->lacks_content()) {
        restore_content(transaction, *existing, task);
      }
      result.set_kind(proto::SubmitResult::KIND_DUPLICATE);
      result.set_state(existing->state());
    } else {
      result.set_kind(proto::SubmitResult::KIND_CONFLICT);
      result.set_error_message(fmt::format("task id={} exists with different content", task.id()));
    }
    return result;
  }
  if (std::optional<std::string> limit = find_queue_limit(transaction, task)) {
    result.set_kind(proto::SubmitResult::KIND_QUEUE_FULL);
    result.set_error_message(std::move(*limit));
    return result;
  }
  task.set_queue_order(transaction.history.count_submission(transaction.command.time_ms()));
  task.set_submit_time_ms(transaction.command.time_ms());
  if (transaction.has_version_4()) {
    task.set_submit_generation(transaction.history.get_generation());
    task.set_min_attempt_generation(transaction.history.get_record().purged_generation());
  }
  transaction.tasks.store_task(std::move(task), std::nullopt);
  return result;
}

}  // namespace fleetbrain

#include "ledger/state/task_submission.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>

#include "ledger/numbering/generation.h"
#include "ledger/released_ids/released_tasks.h"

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

// A payload is canonical except for numbers: 2 and 2.0 reach the policy as they were written.
std::string normalize_payload(const std::string& text) {
  // A long double holds every integer and double of a payload, and 21 digits tell them apart.
  static_assert(std::numeric_limits<long double>::digits >= 64);
  const auto normalize_number = [](int, nlohmann::json::parse_event_t, nlohmann::json& value) {
    if (value.is_number()) {
      value = fmt::format("\x01{:.21g}", value.get<long double>() + 0);  // -0 + 0 is 0.
    }
    return true;
  };
  const auto payload = nlohmann::json::parse(text, normalize_number, /*allow_exceptions=*/false);
  return payload.is_discarded() ? text : payload.dump();
}

// The submitted content, apart from the payload.
std::string serialize_attributes(const proto::Task& task) {
  return fmt::format(
      "{} {} {} {}:{}{}:{}", task.has_pinned_robot_id() ? std::int64_t{task.pinned_robot_id()} : -1,
      task.has_submitted_priority() ? task.submitted_priority() : task.priority(),
      task.due_time_ms(), task.labels().size(), task.labels(), task.group().size(), task.group());
}

// `existing` can lack its content.
bool has_same_content(const proto::Task& existing, const proto::Task& submitted) {
  if (existing.lacks_content()) {
    return existing.content_fingerprint() == 0 ||
           existing.content_fingerprint() == get_content_fingerprint(submitted);
  }
  return serialize_attributes(existing) == serialize_attributes(submitted) &&
         (existing.payload() == submitted.payload() ||
          normalize_payload(existing.payload()) == normalize_payload(submitted.payload()));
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

// Completes a task that a robot's report has recreated after a restore or a purge.
void restore_content(TaskTransaction& transaction, proto::Task existing,
                     const proto::Task& submitted) {
  const proto::TaskState state = existing.state();
  existing.clear_priority();
  existing.clear_submitted_priority();
  existing.MergeFrom(submitted);
  existing.clear_lacks_content();
  if (!existing.has_content_fingerprint()) {
    existing.set_queue_order(transaction.history.count_submission(transaction.command.time_ms()));
  }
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

std::uint32_t get_content_fingerprint(const proto::Task& task) {
  if (task.lacks_content()) {
    return task.content_fingerprint();
  }
  const std::string content = serialize_attributes(task) + normalize_payload(task.payload());
  return std::max(1U, static_cast<std::uint32_t>(hash_stored_text(content)));
}

proto::SubmitResult submit_task(TaskTransaction& transaction, proto::Task&& task) {
  proto::SubmitResult result;
  if (const std::optional<proto::Task> existing = transaction.tasks.find_known_task(task.id())) {
    if (is_ambiguous_submission(transaction, *existing)) {
      result.set_kind(proto::SubmitResult::KIND_CONFLICT);
      result.set_error_message(fmt::format(
          "task id={} exists, and a recovery may have erased a purge by release 0.3.0 or 0.4.0 "
          "that released its id; submit it again after every robot has reported. If it is still "
          "refused, a pick or a doubt of this id can be that of the submitted task: use another id "
          "only for a later task that has not run",
          task.id()));
    } else if (has_same_content(*existing, task) || accepts_any_content(transaction, *existing)) {
      if (existing->lacks_content() && transaction.tasks.find_task(task.id())) {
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
  task.set_has_permanent_id(transaction.has_version_5() &&
                            has_released_ids(transaction.history.get_record()));
  transaction.tasks.store_task(std::move(task), std::nullopt);
  return result;
}

}  // namespace fleetbrain

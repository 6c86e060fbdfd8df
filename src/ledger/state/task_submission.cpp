#include "ledger/state/task_submission.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "ledger/numbering/generation.h"

namespace fleetbrain {
namespace {

using enum proto::TaskState;

constexpr std::size_t kMaxOpenPayloadBytes = 128 << 20;
// One robot's pinned tasks may fill this fraction of the site's queue.
constexpr std::uint32_t kPinnedQueueDivisor = 10;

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

std::optional<std::string> find_queue_limit(const TaskTransaction& transaction,
                                            const proto::Task& task) {
  const std::uint32_t max_count = transaction.command.max_queued_tasks();
  if (transaction.tasks.get_task_count(TASK_STATE_QUEUED) >= max_count) {
    return fmt::format("the site's queue is full: max_queued_tasks={}", max_count);
  }
  if (transaction.tasks.get_payload_bytes() + task.payload().size() > kMaxOpenPayloadBytes) {
    return fmt::format("the site's queue is full: its payloads are limited to {} bytes",
                       kMaxOpenPayloadBytes);
  }
  const std::uint32_t max_pinned_count = std::max(1U, max_count / kPinnedQueueDivisor);
  if (task.has_pinned_robot_id() && transaction.tasks.get_pinned_queue_size(
                                        RobotId{task.pinned_robot_id()}) >= max_pinned_count) {
    return fmt::format("the queue of robot={} is full: it is limited to {} tasks",
                       task.pinned_robot_id(), max_pinned_count);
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
  existing.MergeFrom(submitted);
  existing.clear_lacks_content();
  existing.set_queue_order(transaction.history.count_submission(transaction.command.time_ms()));
  transaction.tasks.store_task(std::move(existing), state);
}

}  // namespace

proto::SubmitResult submit_task(TaskTransaction& transaction, proto::Task&& task) {
  proto::SubmitResult result;
  if (const std::optional<proto::Task> existing = transaction.tasks.find_task(task.id())) {
    if (existing->lacks_content()) {
      restore_content(transaction, *existing, task);
    }
    if (existing->lacks_content() || has_same_content(*existing, task) ||
        accepts_any_content(transaction, *existing)) {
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
  transaction.tasks.store_task(std::move(task), std::nullopt);
  return result;
}

}  // namespace fleetbrain

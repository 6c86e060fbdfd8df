#include "ledger/leader/task_dispatcher.h"

#include <algorithm>

#include "ledger/state/retry_policy.h"
#include "protocol/sync_delays.h"

namespace fleetbrain {
namespace {

constexpr Duration kCandidateSyncTimeout = 3 * kSyncInterval;
// A retry does not wait for a robot that has spent longer than this on one attempt.
constexpr Duration kCandidateBusyTimeout = 60s;
// Bounds the work for one sync. Each skipped retry has a better candidate, which will take it.
constexpr std::size_t kMaxSkippedRetryCount = 64;

// `operation` holds the outcomes that `robot` does not include yet.
bool has_failed_last_grasp(const proto::RobotRecord& robot,
                           const proto::RobotOperation& operation) {
  bool has_failed = robot.consecutive_failure_count() > 0;
  for (const proto::Outcome& outcome : operation.outcomes()) {
    has_failed = outcome.kind() == proto::Outcome::KIND_FAILED ||
                 (has_failed && outcome.kind() != proto::Outcome::KIND_PICKED);
  }
  return has_failed;
}

}  // namespace

void TaskDispatcher::refresh_candidate(BrainTime now, RobotId robot_id) {
  if (const auto entry = candidates_.find(robot_id); entry != candidates_.end()) {
    entry->second.sync_time = now;
  } else if (now - context_.start_time < kCandidateSyncTimeout) {
    // The previous leader assigned its task.
    const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
    add_candidate(now, robot_id, robot.consecutive_failure_count() > 0);
  }
}

void TaskDispatcher::plan_claim(BrainTime now, double link_pressure,
                                proto::RobotOperation& operation) {
  const RobotId robot_id{operation.robot_id()};
  const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
  const bool has_failed = has_failed_last_grasp(robot, operation);
  if (has_failed && is_suspended(robot)) {
    remove_candidate(robot_id);
    operation.set_excludes_shared_queue(!is_trial_due(now, operation));
  } else {
    trials_.erase(robot_id);
    add_candidate(now, robot_id, has_failed);
  }
  expire_candidates(now);
  release_due_retries(now);
  TaskCandidate candidate = describe_candidate(robot_id, operation.excludes_shared_queue());
  candidate.link_pressure = link_pressure;
  BrainView* owner = context_.placement.find_owner(now, robot_id);
  if (owner == nullptr || !leveler_.has_task_capacity(now, *owner, candidate)) {
    return;
  }
  if (std::optional<Retry> retry = take_retry(operation, has_failed)) {
    operation.set_retry_task_id(retry->task_id);
    claimed_retries_[robot_id] = std::move(*retry);
  } else if (!leveler_.select_candidate(now, *owner, candidate)) {
    return;
  }
  leveler_.record_claim(now, *owner, robot_id);
  operation.set_claims_task(true);
  ++pending_claim_count_;
}

bool TaskDispatcher::plan_wake_up(BrainTime now, RobotId robot_id) {
  release_due_retries(now);
  const bool excludes_shared_queue = is_suspended(context_.state.get_robots().get_robot(robot_id));
  TaskCandidate candidate = describe_candidate(robot_id, excludes_shared_queue);
  candidate.has_pinned_task |= has_due_retry(robot_id);
  candidate.shared_task_count += !excludes_shared_queue && has_due_retry(std::nullopt) ? 1 : 0;
  BrainView* owner = context_.placement.find_owner(now, robot_id);
  return owner != nullptr && leveler_.select_shed_candidate(now, *owner, candidate);
}

TaskCandidate TaskDispatcher::describe_candidate(RobotId robot_id,
                                                 bool excludes_shared_queue) const {
  const TaskTable& tasks = context_.state.get_tasks();
  const std::size_t queued_count = excludes_shared_queue ? 0 : tasks.get_shared_queue_size();
  const std::size_t claimed_count = pending_claim_count_ - claimed_retries_.size();
  return {.robot_id = robot_id,
          .has_pinned_task = tasks.get_pinned_queue_size(robot_id) > 0,
          .shared_task_count = queued_count - std::min(queued_count, claimed_count)};
}

bool TaskDispatcher::has_due_retry(std::optional<RobotId> pinned_robot_id) const {
  const auto queue = due_retries_.find(pinned_robot_id);
  return queue != due_retries_.end() && std::ranges::any_of(queue->second, [&](const auto& entry) {
           return context_.state.get_tasks().get_retry_queue().contains(entry.second.sequence);
         });
}

void TaskDispatcher::finish_claim(BrainTime now, RobotId robot_id) {
  --pending_claim_count_;
  // The robot may have been given another task. take_retry drops the entry otherwise.
  if (const auto claim = claimed_retries_.extract(robot_id)) {
    delayed_retries_.emplace(now, std::move(claim.mapped()));
  }
  if (const auto entry = trials_.find(robot_id);
      entry != trials_.end() && context_.state.get_tasks().find_robot_task(robot_id) != nullptr) {
    entry->second.next_time = now + get_trial_backoff(++entry->second.count);
  }
}

void TaskDispatcher::add_candidate(BrainTime now, RobotId robot_id, bool has_failed_last_grasp) {
  Candidate& candidate = candidates_[robot_id];
  failing_candidate_count_ -= candidate.has_failed_last_grasp ? 1 : 0;
  failing_candidate_count_ += has_failed_last_grasp ? 1 : 0;
  candidate = {now, now, has_failed_last_grasp};
}

void TaskDispatcher::remove_candidate(RobotId robot_id) {
  if (const auto entry = candidates_.extract(robot_id)) {
    failing_candidate_count_ -= entry.mapped().has_failed_last_grasp ? 1 : 0;
  }
}

void TaskDispatcher::expire_candidates(BrainTime now) {
  if (now < next_expiry_time_) {
    return;
  }
  next_expiry_time_ = now + kSyncInterval;
  for (auto entry = candidates_.begin(); entry != candidates_.end();) {
    const auto [robot_id, candidate] = *entry++;
    if (now - candidate.sync_time >= kCandidateSyncTimeout ||
        now - candidate.idle_time >= kCandidateBusyTimeout) {
      remove_candidate(robot_id);
    }
  }
}

bool TaskDispatcher::is_trial_due(BrainTime now, const proto::RobotOperation& operation) {
  const Trials first_trials{operation.boot_count(), 0, now + get_trial_backoff(0)};
  Trials& trials = trials_.try_emplace(RobotId{operation.robot_id()}, first_trials).first->second;
  // A restart usually follows a repair.
  if (std::exchange(trials.boot_count, operation.boot_count()) != operation.boot_count()) {
    trials.next_time = now;
  }
  return now >= trials.next_time;
}

void TaskDispatcher::release_due_retries(BrainTime now) {
  const TaskTable& tasks = context_.state.get_tasks();
  const TaskTable::RetryQueue& queue = tasks.get_retry_queue();
  for (auto entry = queue.lower_bound(next_retry_sequence_); entry != queue.end(); ++entry) {
    const proto::Task task = *tasks.find_task(entry->second);
    Retry retry{entry->first, task.id(), TaskTable::get_queue_key(task)};
    if (task.has_pinned_robot_id()) {
      retry.pinned_robot_id = RobotId{task.pinned_robot_id()};
    }
    retry.tried_robot_ids.assign(task.tried_robot_ids().begin(), task.tried_robot_ids().end());
    delayed_retries_.emplace(now + get_retry_backoff(task), std::move(retry));
    next_retry_sequence_ = entry->first + 1;
  }
  // A new leader does not know the candidates until each has sent a sync.
  if (now - context_.start_time < kCandidateSyncTimeout) {
    return;
  }
  while (!delayed_retries_.empty() && delayed_retries_.begin()->first <= now) {
    Retry retry = std::move(delayed_retries_.extract(delayed_retries_.begin()).mapped());
    Retry& entry = due_retries_[retry.pinned_robot_id][retry.queue_key];
    if (retry.sequence >= entry.sequence) {
      entry = std::move(retry);
    }
  }
}

// A robot that has not tried the task is best. Among equals, one whose last grasp succeeded is.
bool TaskDispatcher::has_better_candidate(const Retry& retry, RobotId robot_id,
                                          bool has_failed_last_grasp) const {
  const auto get_rank = [](bool has_tried, bool has_failed) {
    return (has_tried ? 2 : 0) + (has_failed ? 1 : 0);
  };
  std::array<std::size_t, 4> rank_counts = {candidates_.size() - failing_candidate_count_,
                                            failing_candidate_count_};
  for (const std::uint32_t tried_id : retry.tried_robot_ids) {
    if (const auto entry = candidates_.find(RobotId{tried_id}); entry != candidates_.end()) {
      --rank_counts.at(get_rank(false, entry->second.has_failed_last_grasp));
      ++rank_counts.at(get_rank(true, entry->second.has_failed_last_grasp));
    }
  }
  const int rank = get_rank(std::ranges::count(retry.tried_robot_ids, robot_id.value) > 0,
                            has_failed_last_grasp);
  return std::any_of(rank_counts.begin(), rank_counts.begin() + rank,
                     [](std::size_t count) { return count > 0; });
}

std::optional<TaskDispatcher::Retry> TaskDispatcher::take_retry(const proto::RobotOperation& claim,
                                                                bool has_failed_last_grasp) {
  const RobotId robot_id{claim.robot_id()};
  const Retry* first_retry = nullptr;
  for (const auto pinned_robot_id : {std::optional(robot_id), std::optional<RobotId>()}) {
    const auto queue = due_retries_.find(pinned_robot_id);
    if (queue == due_retries_.end() || (!pinned_robot_id && claim.excludes_shared_queue())) {
      continue;
    }
    std::size_t skipped_count = 0;
    for (auto entry = queue->second.begin();
         entry != queue->second.end() && skipped_count < kMaxSkippedRetryCount;) {
      const Retry& retry = entry->second;
      if (!context_.state.get_tasks().get_retry_queue().contains(retry.sequence)) {
        entry = queue->second.erase(entry);
      } else if (!pinned_robot_id && has_better_candidate(retry, robot_id, has_failed_last_grasp)) {
        ++entry;
        ++skipped_count;
      } else {
        first_retry = first_retry == nullptr || retry.queue_key < first_retry->queue_key
                          ? &retry
                          : first_retry;
        break;
      }
    }
  }
  if (first_retry == nullptr) {
    return std::nullopt;
  }
  return std::move(
      due_retries_[first_retry->pinned_robot_id].extract(first_retry->queue_key).mapped());
}

}  // namespace fleetbrain

#include "ledger/leader/task_dispatcher.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "ledger/state/retry_policy.h"
#include "protocol/sync_delays.h"
#include "support/common/labels.h"

namespace fleetbrain {
namespace {

constexpr Duration kCandidateSyncTimeout = 3 * kSyncInterval;
// A retry does not wait for a robot that has spent longer than this on one attempt.
constexpr Duration kCandidateBusyTimeout = 60s;
// Nor longer than this for an idle robot to get a task that proves its gripper, or for a robot to
// finish the tasks that precede the retry.
constexpr Duration kCandidateIdleTimeout = 4s;
// Bounds the work for one sync. Each skipped retry has a better candidate, which will take it.
constexpr std::size_t kMaxSkippedRetryCount = 64;
// Prompts raise the rate of idle robots' syncs to this many in each interval. More would only
// synchronize the robots that a wave of tasks activates.
constexpr std::size_t kMaxPromptCount = 4;
constexpr Duration kPromptInterval = TaskLeveler::kSelectionWindow;
// Another robot is then prompted for the same shared task.
constexpr Duration kPromptTimeout = kSyncInterval / 4;

// Counts the failed grasps since the robot's last pick. `operation` holds the outcomes that `robot`
// does not include yet.
std::uint32_t count_failed_grasps(const proto::RobotRecord& robot,
                                  const proto::RobotOperation& operation) {
  std::uint32_t failure_count = robot.consecutive_failure_count();
  for (const proto::Outcome& outcome : operation.outcomes()) {
    if (outcome.kind() == proto::Outcome::KIND_FAILED) {
      ++failure_count;
    } else if (outcome.kind() == proto::Outcome::KIND_PICKED) {
      failure_count = 0;
    }
  }
  return failure_count;
}

}  // namespace

bool TaskDispatcher::LastSync::is_idle(BrainTime now) const {
  return idle_time && now - *idle_time < kCandidateSyncTimeout;
}

void TaskDispatcher::record_sync(const proto::RobotCall& call) {
  const RobotId robot_id{call.robot_id()};
  shared_prompt_times_.erase(robot_id);
  last_syncs_[robot_id] = {
      call.has_brain_id() ? std::optional(BrainId{call.brain_id()}) : std::nullopt,
      call.sync_request().sync_id()};
}

void TaskDispatcher::refresh_candidate(BrainTime now, RobotId robot_id) {
  if (const auto entry = candidates_.find(robot_id); entry != candidates_.end()) {
    entry->second.sync_time = now;
    return;
  }
  // The robot has been silent, or the previous leader assigned its task.
  const BrainTime idle_time = idle_times_.try_emplace(robot_id, now).first->second;
  if (const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
      now - idle_time < kCandidateBusyTimeout && !is_suspended(robot)) {
    add_candidate(now, robot_id, robot.consecutive_failure_count());
  }
}

void TaskDispatcher::plan_claim(BrainTime now, double link_pressure,
                                proto::RobotOperation& operation) {
  const RobotId robot_id{operation.robot_id()};
  if (quarantines_.is_robot_delayed(now, robot_id) || is_out_of_service(robot_id)) {
    remove_candidate(robot_id);
    return;
  }
  const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
  const std::uint32_t failure_count = count_failed_grasps(robot, operation);
  idle_times_[robot_id] = now;
  if (failure_count > 0 && is_suspended(robot)) {
    remove_candidate(robot_id);
    operation.set_excludes_shared_queue(!is_trial_due(now, operation));
  } else {
    trials_.erase(robot_id);
    add_candidate(now, robot_id, failure_count);
  }
  expire_candidates(now);
  release_due_retries(now);
  LastSync& sync = last_syncs_[robot_id];
  sync = {sync.brain_id, sync.sync_id,  now,
          link_pressure, failure_count, operation.excludes_shared_queue()};
  TaskCandidate candidate = describe_candidate(robot_id, operation.excludes_shared_queue());
  candidate.link_pressure = link_pressure;
  candidate.has_pinned_task |= has_due_retry(robot_id, /*is_pinned=*/true);
  BrainView* owner = context_.placement.find_owner(now, robot_id);
  if (owner == nullptr) {
    return;
  }
  if (is_layout_excluded(now, *owner, robot_id)) {
    remove_candidate(robot_id);  // No retry may wait for it.
  }
  const TaskCandidate retry_candidate =
      describe_retry_candidate(robot_id, operation.excludes_shared_queue());
  if (!leveler_.has_task_capacity(now, *owner, retry_candidate)) {
    return;
  }
  if (const Retry* retry = find_retry(now, robot_id, sync)) {
    operation.set_retry_task_id(retry->task_id);
    claimed_retries_[robot_id] =
        std::move(get_due_retries(retry->requirement).extract(retry->queue_key).mapped());
  } else if (!leveler_.select_candidate(now, *owner, candidate)) {
    return;
  } else if (candidate.shared_task_count > 0) {
    ++pending_claim_counts_[claimed_labels_[robot_id] = candidate.task_labels];
  }
  sync.idle_time.reset();
  leveler_.record_claim(
      now, *owner, robot_id,
      candidate.has_pinned_task ? std::string_view() : retry_candidate.task_labels);
  operation.set_claims_task(true);
}

bool TaskDispatcher::plan_wake_up(BrainTime now, RobotId robot_id) {
  release_due_retries(now);
  const bool excludes_shared_queue = is_suspended(context_.state.get_robots().get_robot(robot_id));
  const TaskCandidate candidate = describe_retry_candidate(robot_id, excludes_shared_queue);
  BrainView* owner = context_.placement.find_owner(now, robot_id);
  return owner != nullptr && !is_out_of_service(robot_id) &&
         leveler_.select_shed_candidate(now, *owner, candidate);
}

TaskCandidate TaskDispatcher::describe_retry_candidate(RobotId robot_id,
                                                       bool excludes_shared_queue) const {
  TaskCandidate candidate = describe_candidate(robot_id, excludes_shared_queue);
  candidate.has_pinned_task |= has_due_retry(robot_id, /*is_pinned=*/true);
  if (const std::string* labels = find_due_retry_labels(robot_id, /*is_pinned=*/false);
      labels != nullptr && !excludes_shared_queue && candidate.shared_task_count++ == 0) {
    candidate.task_labels = *labels;
  }
  return candidate;
}

BrainTime TaskDispatcher::get_next_deadline() const {
  return context_.state.get_tasks().get_task_count(proto::TASK_STATE_QUEUED) > 0 ? next_prompt_time_
                                                                                 : BrainTime::max();
}

void TaskDispatcher::prompt_idle_robots(BrainTime now) {
  if (now < get_next_deadline()) {
    return;
  }
  next_prompt_time_ = now + kPromptInterval;
  release_due_retries(now);
  std::erase_if(shared_prompt_times_,
                [&](const auto& entry) { return now - entry.second >= kPromptTimeout; });
  std::int64_t idle_count = 0;
  const bool has_few_syncs = std::ranges::all_of(last_syncs_, [&](const auto& entry) {
    idle_count += entry.second.is_idle(now) ? 1 : 0;
    return std::cmp_less(idle_count * kPromptInterval / kSyncInterval, kMaxPromptCount);
  });
  for (const Claimant& claimant : list_claimants(now, has_few_syncs)) {
    if (claimant.needs_shared_task) {
      const std::size_t task_count =
          describe_candidate(claimant.robot_id, /*excludes_shared_queue=*/false).shared_task_count +
          (has_due_retry(claimant.robot_id, /*is_pinned=*/false) ? 1 : 0);
      if (shared_prompt_times_.size() >= task_count) {
        continue;
      }
      shared_prompt_times_[claimant.robot_id] = now;
    }
    LastSync& sync = last_syncs_.at(claimant.robot_id);
    sync.idle_time.reset();
    proto::RobotPrompt prompt;
    prompt.set_site_id(context_.site_id.value);
    prompt.set_robot_id(claimant.robot_id.value);
    prompt.mutable_prompt()->set_sync_id(sync.sync_id);
    context_.host.send_prompt(claimant.brain_id, prompt);
  }
}

std::vector<TaskDispatcher::Claimant> TaskDispatcher::list_claimants(BrainTime now,
                                                                     bool includes_shared_tasks) {
  std::vector<Claimant> claimants;
  const auto add_claimant = [&](RobotId robot_id) {
    const auto entry = last_syncs_.find(robot_id);
    if (entry == last_syncs_.end() || !entry->second.is_idle(now) || !entry->second.brain_id) {
      return;
    }
    const LastSync& sync = entry->second;
    const TaskCandidate candidate =
        describe_candidate(robot_id, sync.excludes_shared_queue || !includes_shared_tasks);
    const bool has_pinned_task =
        candidate.has_pinned_task || has_due_retry(robot_id, /*is_pinned=*/true);
    const bool has_task =
        has_pinned_task || (includes_shared_tasks && (candidate.shared_task_count > 0 ||
                                                      find_retry(now, robot_id, sync) != nullptr));
    const BrainView* owner = has_task ? context_.placement.find_owner(now, robot_id) : nullptr;
    if (owner != nullptr && leveler_.has_task_capacity(now, *owner, candidate)) {
      claimants.push_back({!has_pinned_task, compute_activation_cost(*owner, sync.link_pressure),
                           now - *sync.idle_time, robot_id, *sync.brain_id});
    }
  };
  // A site with many idle robots must not visit each of them in every kPromptInterval.
  if (includes_shared_tasks) {
    std::ranges::for_each(std::views::keys(last_syncs_), add_claimant);
  } else {
    const auto& pinned_queues = context_.state.get_tasks().get_pinned_queues();
    std::ranges::for_each(std::views::keys(pinned_queues), add_claimant);
    for (const auto& [robot_id, queues] : due_retries_) {
      if (robot_id && !queues.empty() && !pinned_queues.contains(*robot_id)) {
        add_claimant(*robot_id);
      }
    }
  }
  std::ranges::sort(claimants, std::less{});
  claimants.resize(std::min(claimants.size(), kMaxPromptCount));
  return claimants;
}

TaskCandidate TaskDispatcher::describe_candidate(RobotId robot_id,
                                                 bool excludes_shared_queue) const {
  const TaskTable& tasks = context_.state.get_tasks();
  TaskCandidate candidate{.robot_id = robot_id, .labels = get_labels(robot_id)};
  candidate.has_pinned_task = tasks.has_pinned_task(robot_id, candidate.labels);
  std::optional<TaskTable::QueueKey> first_key;
  const auto add_queue = [&](const std::string& labels, const auto& queue) {
    const auto claims = pending_claim_counts_.find(labels);
    const std::size_t claimed_count = claims != pending_claim_counts_.end() ? claims->second : 0;
    if (queue.size() > claimed_count) {
      candidate.shared_task_count += queue.size() - claimed_count;
      if (!first_key || queue.begin()->first < *first_key) {
        first_key = queue.begin()->first;
        candidate.task_labels = labels;
      }
    }
  };
  if (!excludes_shared_queue) {
    visit_label_subsets(tasks.get_shared_queues(), candidate.labels, add_queue);
  }
  return candidate;
}

const std::string& TaskDispatcher::get_labels(RobotId robot_id) const {
  return context_.state.get_robots().get_robot(robot_id).labels();
}

TaskDispatcher::RetryQueue& TaskDispatcher::get_due_retries(const TaskRequirement& requirement) {
  return due_retries_[requirement.pinned_robot_id][requirement.labels];
}

const std::string* TaskDispatcher::find_due_retry_labels(RobotId robot_id, bool is_pinned) const {
  const std::string* retry_labels = nullptr;
  const auto is_queued = [&](const auto& entry) {
    return context_.state.get_tasks().get_retry_queue().contains(entry.second.sequence);
  };
  if (const auto queues = due_retries_.find(is_pinned ? std::optional(robot_id) : std::nullopt);
      queues != due_retries_.end()) {
    visit_label_subsets(queues->second, get_labels(robot_id),
                        [&](const std::string& labels, const RetryQueue& queue) {
                          retry_labels =
                              std::ranges::any_of(queue, is_queued) ? &labels : retry_labels;
                        });
  }
  return retry_labels;
}

void TaskDispatcher::finish_claim(BrainTime now, RobotId robot_id) {
  if (const auto claim = claimed_labels_.extract(robot_id);
      claim && --pending_claim_counts_.at(claim.mapped()) == 0) {
    pending_claim_counts_.erase(claim.mapped());
  }
  // The robot may have been given another task. find_retry drops the entry otherwise.
  if (const auto claim = claimed_retries_.extract(robot_id)) {
    delayed_retries_.emplace(now, std::move(claim.mapped()));
  }
  if (const auto entry = trials_.find(robot_id);
      entry != trials_.end() && context_.state.get_tasks().find_robot_task(robot_id) != nullptr) {
    entry->second.next_time = now + get_trial_backoff(++entry->second.count);
    entry->second.has_open_attempt = true;
  }
}

void TaskDispatcher::add_candidate(BrainTime now, RobotId robot_id, std::uint32_t failure_count) {
  ++candidate_counts_[failure_count];
  remove_candidate(robot_id);
  candidates_[robot_id] = {idle_times_.at(robot_id), now, failure_count};
}

void TaskDispatcher::remove_candidate(RobotId robot_id) {
  if (const auto entry = candidates_.extract(robot_id);
      entry && --candidate_counts_.at(entry.mapped().failure_count) == 0) {
    candidate_counts_.erase(entry.mapped().failure_count);
  }
}

void TaskDispatcher::expire_candidates(BrainTime now) {
  if (now < next_expiry_time_) {
    return;
  }
  next_expiry_time_ = now + kSyncInterval;
  for (auto& entry : due_retries_) {
    std::erase_if(entry.second, [](const auto& queue) { return queue.second.empty(); });
  }
  for (auto entry = candidates_.begin(); entry != candidates_.end();) {
    const auto [robot_id, candidate] = *entry++;
    if (now - candidate.sync_time >= kCandidateSyncTimeout ||
        now - candidate.idle_time >= kCandidateBusyTimeout) {
      remove_candidate(robot_id);
    }
  }
}

bool TaskDispatcher::is_trial_due(BrainTime now, const proto::RobotOperation& operation) {
  const auto& robot = context_.state.get_robots().get_robot(RobotId{operation.robot_id()});
  const bool is_released = robot.released_permit_number() == get_next_permit_number(robot);
  const Trials first_trials{operation.boot_count(), 0,
                            is_released ? now : now + get_trial_backoff(0)};
  Trials& trials = trials_.try_emplace(RobotId{operation.robot_id()}, first_trials).first->second;
  // An idle robot's restart usually follows a repair. During an attempt, the task may be its cause.
  const bool was_idle = !std::exchange(trials.has_open_attempt, false);
  if (std::exchange(trials.boot_count, operation.boot_count()) != operation.boot_count() &&
      was_idle) {
    trials.next_time = now;
  }
  return now >= trials.next_time;
}

void TaskDispatcher::allow_trial(BrainTime now, RobotId robot_id) {
  if (const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
      is_suspended(robot)) {
    trials_[robot_id] = {robot.boot_count(), 0, now};
  }
}

std::optional<BrainTime> TaskDispatcher::find_trial_time(RobotId robot_id) const {
  const auto entry = trials_.find(robot_id);
  return entry != trials_.end() ? std::optional(entry->second.next_time) : std::nullopt;
}

// Only a failed or returned attempt starts a backoff. A change of priority or a declined assignment
// also enqueues the task again.
BrainTime TaskDispatcher::choose_due_time(BrainTime now, const proto::Task& task) {
  if (backoffs_.size() > max_backoff_count_) {
    std::erase_if(backoffs_, [this](const auto& entry) {
      return !context_.state.get_tasks().find_open_task(entry.first);
    });
    max_backoff_count_ = 2 * backoffs_.size();
  }
  const std::pair failure_key(task.queue_order(),
                              task.failed_attempt_count() + task.returned_attempt_count());
  Backoff& backoff = backoffs_[task.id()];
  if (backoff.failure_key != failure_key) {
    backoff = {failure_key, now + get_retry_backoff(task)};
  }
  return backoff.due_time;
}

void TaskDispatcher::release_due_retries(BrainTime now) {
  const TaskTable& tasks = context_.state.get_tasks();
  const TaskTable::RetryQueue& queue = tasks.get_retry_queue();
  for (auto entry = queue.lower_bound(next_retry_sequence_); entry != queue.end(); ++entry) {
    const proto::Task task = *tasks.find_task(entry->second);
    Retry retry{entry->first, task.id(), TaskTable::get_queue_key(task), get_requirement(task)};
    retry.tried_robot_ids.assign(task.tried_robot_ids().begin(), task.tried_robot_ids().end());
    const BrainTime due_time = choose_due_time(now, task);
    retry.due_time = due_time;
    retry.is_last_grasp = task.failed_attempt_count() + 1 >= context_.config->tasks.max_attempts;
    retry.is_last_return = task.returned_attempt_count() + 1 >= context_.config->tasks.max_returns;
    delayed_retries_.emplace(due_time, std::move(retry));
    next_retry_sequence_ = entry->first + 1;
  }
  // A new leader does not know the candidates until each has sent a sync.
  if (now - context_.start_time < kCandidateSyncTimeout) {
    return;
  }
  while (!delayed_retries_.empty() && delayed_retries_.begin()->first <= now) {
    Retry retry = std::move(delayed_retries_.extract(delayed_retries_.begin()).mapped());
    if (quarantines_.is_task_delayed(now, retry.task_id)) {
      retry.due_time = now + kSyncInterval;
      delayed_retries_.emplace(now + kSyncInterval, std::move(retry));
      continue;
    }
    Retry& entry = get_due_retries(retry.requirement)[retry.queue_key];
    if (retry.sequence >= entry.sequence) {
      entry = std::move(retry);
    }
  }
}

bool TaskDispatcher::has_preceding_task(const Retry& retry, RobotId robot_id) const {
  proto::RobotOperation claim;
  claim.set_robot_id(robot_id.value);
  const auto task = context_.state.get_tasks().find_next_task(claim, get_labels(robot_id));
  return task && TaskTable::get_queue_key(*task) < retry.queue_key;
}

// A robot that has not tried the task is best. Among equals, the one with the fewest failed grasps
// since its last pick is: a healthy arm also fails grasps, but a broken one fails all of them.
bool TaskDispatcher::has_better_candidate(BrainTime now, const Retry& retry, RobotId robot_id,
                                          std::uint32_t failure_count) const {
  std::size_t healthier_count = 0;
  for (auto entry = candidate_counts_.begin();
       entry != candidate_counts_.end() && entry->first < failure_count; ++entry) {
    healthier_count += entry->second;
  }
  std::size_t tried_count = 0;
  std::size_t healthier_tried_count = 0;
  for (const std::uint32_t tried_id : retry.tried_robot_ids) {
    if (const auto entry = candidates_.find(RobotId{tried_id}); entry != candidates_.end()) {
      ++tried_count;
      healthier_tried_count += entry->second.failure_count < failure_count ? 1 : 0;
    }
  }
  const bool has_better_robot = std::ranges::count(retry.tried_robot_ids, robot_id.value) > 0
                                    ? candidates_.size() > tried_count || healthier_count > 0
                                    : healthier_count > healthier_tried_count;
  // A backlog that only the better robot can take has no bound. Only an attempt that could end the
  // task waits for it, so that a broken arm fails no shared task (P8).
  const bool skips_backlogged_robots =
      has_better_robot && now - retry.due_time >= kCandidateIdleTimeout && !retry.is_last_return &&
      !(retry.is_last_grasp && failure_count > 0) && !has_preceding_task(retry, robot_id);
  if (skips_backlogged_robots || (has_better_robot && !retry.requirement.labels.empty())) {
    const auto get_rank = [&](RobotId id, std::uint32_t count) {
      return std::pair(std::ranges::count(retry.tried_robot_ids, id.value), count);
    };
    return context_.availability.has_robot(retry.requirement.labels, [&](RobotId other_id) {
      const auto other = candidates_.find(other_id);
      return other != candidates_.end() &&
             get_rank(other_id, other->second.failure_count) < get_rank(robot_id, failure_count) &&
             !(skips_backlogged_robots && has_preceding_task(retry, other_id));
    });
  }
  return has_better_robot;
}

// For a robot whose last grasp failed. Bad tasks make a healthy robot look as broken as it, so a
// task's last grasp waits for another untried robot to prove its gripper with a pick.
bool TaskDispatcher::awaits_other_grasp(BrainTime now, const Retry& retry, RobotId robot_id) const {
  return retry.is_last_grasp && std::ranges::any_of(candidates_, [&](const auto& entry) {
           const bool is_busy = context_.state.get_tasks().find_robot_task(entry.first) != nullptr;
           return entry.first != robot_id &&
                  includes_labels(get_labels(entry.first), retry.requirement.labels) &&
                  std::ranges::count(retry.tried_robot_ids, entry.first.value) == 0 &&
                  now - retry.due_time < (is_busy ? kCandidateBusyTimeout : kCandidateIdleTimeout);
         });
}

const TaskDispatcher::Retry* TaskDispatcher::find_retry(BrainTime now, RobotId robot_id,
                                                        const LastSync& sync) {
  const Retry* first_retry = nullptr;
  const auto compare_queue = [&](const std::string&, RetryQueue& queue) {
    if (const Retry* retry = find_retry(now, robot_id, sync, queue);
        retry != nullptr && (first_retry == nullptr || retry->queue_key < first_retry->queue_key)) {
      first_retry = retry;
    }
  };
  for (const auto pinned_robot_id : {std::optional(robot_id), std::optional<RobotId>()}) {
    const auto queues = due_retries_.find(pinned_robot_id);
    if (queues != due_retries_.end() && (pinned_robot_id || !sync.excludes_shared_queue)) {
      visit_label_subsets(queues->second, get_labels(robot_id), compare_queue);
    }
  }
  return first_retry;
}

const TaskDispatcher::Retry* TaskDispatcher::find_retry(BrainTime now, RobotId robot_id,
                                                        const LastSync& sync, RetryQueue& queue) {
  std::size_t skipped_count = 0;
  for (auto entry = queue.begin(); entry != queue.end() && skipped_count < kMaxSkippedRetryCount;) {
    const Retry& retry = entry->second;
    if (!context_.state.get_tasks().get_retry_queue().contains(retry.sequence)) {
      entry = queue.erase(entry);
    } else if (!retry.requirement.pinned_robot_id &&
               (has_better_candidate(now, retry, robot_id, sync.failure_count) ||
                (sync.failure_count > 0 && awaits_other_grasp(now, retry, robot_id)))) {
      ++entry;
      ++skipped_count;
    } else {
      return &retry;
    }
  }
  return nullptr;
}

}  // namespace fleetbrain

#include "ledger/state/rollout_records.h"

#include <algorithm>

#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

const proto::Rollout* find_task_rollout(const TaskTransaction& transaction,
                                        const proto::Task& task) {
  const proto::SiteRecord& site = transaction.history.get_record();
  return task.has_model_version() && !site.rollouts().empty()
             ? find_rollout(site, transaction.robots.get_robot(RobotId{task.robot_id()}).pool())
             : nullptr;
}

proto::Rollout& modify_rollout(SiteHistory& history, std::string_view pool) {
  auto& rollouts = *history.modify_record().mutable_rollouts();
  const auto rollout = std::ranges::find(rollouts, pool, &proto::Rollout::pool);
  return rollout != rollouts.end() ? *rollout : *rollouts.Add();
}

}  // namespace

const proto::Rollout* find_rollout(const proto::SiteRecord& site, std::string_view pool) {
  const auto rollout = std::ranges::find(site.rollouts(), pool, &proto::Rollout::pool);
  return rollout != site.rollouts().end() ? &*rollout : nullptr;
}

proto::LedgerResponse set_rollout(TaskTransaction& transaction, proto::Rollout rollout) {
  const proto::Rollout* stored = find_rollout(transaction.history.get_record(), rollout.pool());
  if (rollout.revision() != (stored != nullptr ? stored->revision() : 0) + 1) {
    return make_error_response(proto::LedgerResponse::STATUS_OVERLOADED,
                               "the pool's rollout has changed meanwhile");
  }
  if (stored != nullptr && stored->id() == rollout.id()) {
    *rollout.mutable_old_counts() = stored->old_counts();
    *rollout.mutable_new_counts() = stored->new_counts();
  }
  rollout.set_stage_start_attempt_count(count_attempts(rollout.new_counts()));
  rollout.set_update_time_ms(transaction.command.time_ms());
  modify_rollout(transaction.history, rollout.pool()) = rollout;
  if (!rollout.stop().aborts_tasks()) {
    return {};
  }
  for (const auto& entry : transaction.robots.get_robots()) {
    if (const proto::Task* current = transaction.tasks.find_robot_task(entry.first)) {
      if (const std::string* version = find_replacement_version(transaction, *current)) {
        proto::Task task = *current;
        task.set_replacement_version(*version);
        transaction.update_task(std::move(task));
      }
    }
  }
  return {};
}

const std::string* find_replacement_version(const TaskTransaction& transaction,
                                            const proto::Task& task) {
  const proto::Rollout* rollout = find_task_rollout(transaction, task);
  if (rollout == nullptr || rollout->state() != proto::Rollout::STATE_ROLLED_BACK ||
      !rollout->stop().aborts_tasks() || get_running_version(task) != rollout->new_version()) {
    return nullptr;
  }
  return &rollout->old_version();
}

void count_canary_attempt(const TaskTransaction& transaction, const proto::Task& task,
                          bool is_picked) {
  const proto::Rollout* stored = find_task_rollout(transaction, task);
  if (stored == nullptr || (stored->state() != proto::Rollout::STATE_CANARY &&
                            stored->state() != proto::Rollout::STATE_LOADING)) {
    return;
  }
  proto::Rollout& rollout = modify_rollout(transaction.history, stored->pool());
  proto::AttemptCounts& counts = get_running_version(task) == rollout.new_version()
                                     ? *rollout.mutable_new_counts()
                                     : *rollout.mutable_old_counts();
  if (is_picked) {
    counts.set_picked_count(counts.picked_count() + 1);
  } else {
    counts.set_failed_count(counts.failed_count() + 1);
  }
}

}  // namespace fleetbrain

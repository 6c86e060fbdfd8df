#pragma once

#include "ledger/state/task_transaction.h"

// The replicated part of model rollouts. ledger/leader/rollout_controller decides their changes.
namespace fleetbrain {

// nullptr before the pool's first rollout.
const proto::Rollout* find_rollout(const proto::SiteRecord& site, std::string_view pool);

constexpr bool is_new_version_stable(proto::Rollout::State state) {
  return state == proto::Rollout::STATE_COMPLETE || state == proto::Rollout::STATE_ROLLING_BACK;
}

inline std::uint64_t count_attempts(const proto::AttemptCounts& counts) {
  return counts.picked_count() + counts.failed_count();
}

// Keeps the stored attempt counts of a rollout with the same id.
proto::LedgerResponse set_rollout(TaskTransaction& transaction, proto::Rollout rollout);

// The version that the newest attempt of `task` runs now. Its records name the one that it began
// with.
inline const std::string& get_running_version(const proto::Task& task) {
  return task.has_replacement_version() ? task.replacement_version() : task.model_version();
}

// The old version if the one that `task` runs has failed, and otherwise nullptr.
const std::string* find_replacement_version(const TaskTransaction& transaction,
                                            const proto::Task& task);

// Counts the end of the attempt by task.robot_id(), if its pool has a canary.
void count_canary_attempt(const TaskTransaction& transaction, const proto::Task& task,
                          bool is_picked);

}  // namespace fleetbrain

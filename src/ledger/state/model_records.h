#pragma once

#include <string>

#include "ledger/state/task_transaction.h"

// The model versions of attempts, and SiteRecord.pool_models. Both begin with ledger version 5.
namespace fleetbrain {

// Each returns an empty message if there is none.
const proto::PoolModel& get_pool_model(const proto::SiteRecord& site, const std::string& pool);
const proto::VersionCounts& get_version_counts(const proto::PoolModel& model,
                                               const std::string& version);

// Stores update.rollout() if it is more advanced than the pool's.
void merge_rollout(SiteHistory& history, const proto::PoolModel& update);

// Whether `version` is the one that the task's newest attempt has run last.
inline bool has_model_version(const proto::Task& task, const std::string& version) {
  return !task.model_versions().empty() && *task.model_versions().rbegin() == version;
}

// Adds the versions that `operation` shows to the robot's open attempt. Call it before the
// operation's outcomes apply.
void record_model_versions(TaskTransaction& transaction, const proto::RobotOperation& operation);

// For a task whose assigned or started attempt has just ended.
void count_ended_attempt(const TaskTransaction& transaction, const proto::Task& task);

}  // namespace fleetbrain

#pragma once

#include "ledger/state/task_transaction.h"

// Ledger versions 3 and 4 released the id of a purged task for another one. This directory applies
// their commands as they did, and tells the tasks of such an id apart. Its rules change nothing
// unless has_released_ids holds, which no command of a later version causes.
namespace fleetbrain {

// Whether this history, or one that a recovery has erased, can have released an id.
inline bool has_released_ids(const proto::SiteRecord& site) {
  return site.max_purged_attempt() > 0 || site.purged_before_ms() > 0 ||
         site.erased_purge_before_ms() > 0 || site.resume_expired_before_ms() > 0 ||
         !site.purged_positions().empty();
}

// The purge of ledger versions 3 and 4.
bool try_release_expired_task(TaskTransaction& transaction, const proto::Task& task,
                              std::int64_t closed_before_ms);
// Whether a submission with the id of `task` can be either a duplicate or a later task.
bool is_ambiguous_submission(const TaskTransaction& transaction, const proto::Task& task);

// Keeps the highest position of each generation in `target`.
void merge_purged_position(const proto::LedgerPosition& position,
                           google::protobuf::RepeatedPtrField<proto::LedgerPosition>& target);
// Stores what `record` says about the purges of any history.
void merge_purge_record(const proto::RecoveryRecord& record, SiteHistory& history);
// Whether any history has purged the pick in `outcome`, or a later one.
bool precedes_recorded_purge(const SiteHistory& history, const proto::Outcome& outcome);

// Whether the content of `task` was submitted before a recorded purge's bound, and in no later
// generation than that of `attempt`.
bool has_content_before_purge(const SiteHistory& history, const proto::Task& task,
                              std::uint64_t attempt);
// Whether a robot has reported `record` of an erased history, which can have ended and purged
// `task` before, and can have given its id to another one.
bool may_be_attempt_of_later_task(const SiteHistory& history, const proto::Task& task,
                                  const proto::AttemptRecord& record);
// Whether `attempt` belongs to a later task with the id of `task`, which was therefore purged.
bool is_reused_id(const SiteHistory& history, const proto::Task& task, std::uint64_t attempt);
// Whether another history made `resolution`, for a task that this one has closed and purged.
bool is_resolution_of_purged_task(const TaskTransaction& transaction,
                                  const proto::RecoveryRecord::Resolution& resolution);
// Whether the history that made `resolution` had purged the closed `task` by then.
bool is_resolution_of_later_task(const proto::Task& task,
                                 const proto::RecoveryRecord::Resolution& resolution);
// Whether is_reused_id holds, and `attempt` cannot be a second run of `task` instead.
bool shows_erased_purge(const SiteHistory& history, const proto::Task& task, std::uint64_t attempt);
// Purges `task` and returns true if shows_erased_purge.
bool repeat_erased_purge(TaskTransaction& transaction, const proto::Task& task,
                         std::uint64_t attempt);

}  // namespace fleetbrain

#pragma once

#include "ledger/state/task_transaction.h"

// The removal of old closed tasks (docs/retention.md).
namespace fleetbrain {

// Bounds the time for which one purge occupies a replica's thread.
inline constexpr std::size_t kMaxPurgeSize = 250;

// Returns the expired tasks of one page of all tasks, so the page can be empty before the end.
// `now_ms` is the later of the leader's and the client's time.
proto::TaskPage list_expired_tasks(const TaskTable& tasks, const SiteHistory& history,
                                   const std::string& after_id, std::int64_t closed_before_ms,
                                   std::int64_t now_ms);
// Erases those of the request's tasks that have expired, and their picks.
proto::LedgerResponse purge_tasks(TaskTransaction& transaction, const proto::PurgeRequest& request);

// Keeps the highest position of each generation in `target`.
void merge_purged_position(const proto::LedgerPosition& position,
                           google::protobuf::RepeatedPtrField<proto::LedgerPosition>& target);
// Stores what `record` says about the purges of any history.
void merge_purge_record(const proto::RecoveryRecord& record, SiteHistory& history);
// Whether any history has purged the pick in `outcome`, or a later one.
bool precedes_recorded_purge(const SiteHistory& history, const proto::Outcome& outcome);

// Whether a history that a recovery has erased can have purged `task`, and so released its id.
// `expired_before_ms` is that of the current command, or 0.
bool may_have_been_purged(const SiteHistory& history, const proto::Task& task,
                          std::int64_t expired_before_ms = 0);
// The same for a task that was open at a recovery, and for one that only an alarm or an operator
// has kept from expiring.
bool may_have_closed_and_been_purged(const SiteHistory& history, const proto::Task& task,
                                     std::int64_t expired_before_ms);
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

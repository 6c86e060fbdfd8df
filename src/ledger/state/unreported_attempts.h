#pragma once

#include <algorithm>
#include <optional>

#include "ledger/numbering/generation.h"
#include "ledger/state/task_transaction.h"

// The attempts of a task that an operator or a restore has closed before their robots' reports.
namespace fleetbrain {

// The highest permit_duration_s that a leader of ledger version 1 or 2 can have had.
inline constexpr Duration kMaxLegacyPermitDuration = 3600s;

constexpr std::uint64_t get_attempt_generation(std::uint64_t attempt) {
  return kAttemptSeries.get_generation(attempt);
}

inline std::uint64_t get_picked_attempt(const proto::Task& task) {
  return task.picked_attempt() != 0 ? task.picked_attempt() : task.attempt();
}

// Both require a closed task.
inline std::int64_t get_close_time_ms(const proto::Task& task) {
  return task.submit_time_ms() + task.update_delay_ms();
}
inline std::uint32_t get_close_generation(const proto::Task& task) {
  return std::max(kAttemptSeries.get_generation(task.attempt()), task.close_generation());
}

inline auto find_unreported_attempt(const proto::Task& task, std::uint64_t attempt) {
  return std::ranges::find(task.unreported_attempts(), attempt, &proto::UnreportedAttempt::attempt);
}

// Whether `attempt` can be one that a restore has erased from the task's record.
bool precedes_restore(const proto::Task& task, std::uint64_t attempt);

// Adds an entry for the task's newest attempt.
void add_unreported_attempt(proto::Task& task, proto::TaskState resolution);
// Removes the entry of `attempt`, if any, and returns its resolution.
std::optional<proto::TaskState> take_unreported_attempt(proto::Task& task, std::uint64_t attempt);
// Removes the entries that restores have left. Returns the resolution of the last.
std::optional<proto::TaskState> take_restored_attempts(proto::Task& task);

// Whether a robot may hold a permit for `task` whose duration ledger version 1 did not commit.
bool has_unknown_permit(const proto::Task& task);

// Whether the task has failed at a limit of its attempts, so that none of them has moved the item.
// An operator's resolution as failed does not say that.
bool is_retryable(const proto::Task& task);

// Whether an operator has resolved the task's `ledger_restored` doubt as picked, and a robot's
// report of another attempt than `attempt` has confirmed that.
bool is_resolution_confirmed_by_other_attempt(const proto::Task& task, std::uint64_t attempt);

// Returns a purged task too. Creates a queued task without content if a restore has erased it.
proto::Task find_or_recreate_task(TaskTransaction& transaction, const std::string& task_id);
// Puts an open, retryable or cancelled task in doubt, under a new attempt that stands for those
// that a restore has erased.
void doubt_restored_task(TaskTransaction& transaction, proto::Task task);

}  // namespace fleetbrain

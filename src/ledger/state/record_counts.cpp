#include "ledger/state/record_counts.h"

#include <fmt/core.h>

namespace fleetbrain {

Result<> check_record_counts(const proto::SiteRecord& record, RecordCounts counts) {
  using enum KeyPrefix;
  // Each submitted task is open, picked, failed or cancelled, and a purge lowers none of these
  // counts. A task that a recovery has recreated can raise the sum.
  const std::uint64_t closed_count = record.failed_count() + record.cancelled_count();
  const std::uint64_t index_count = counts[kFailedIndex] + counts[kCancelledIndex];
  const std::uint64_t task_count = counts[kOpenTask] + counts[kClosedTask] - index_count +
                                   record.purged_pick_count() + record.retained_pick_count() +
                                   closed_count;
  if (task_count < record.submitted_count()) {
    return Error{fmt::format("accounts for {} tasks, but has submitted_count={}", task_count,
                             record.submitted_count())};
  }
  // A lost cancellation or failure leaves its task open, which hides a lost task from that sum.
  // From ledger version 3 on each has an event; before, nothing was purged.
  if (record.format_version() < kLedgerVersion3 && index_count < closed_count) {
    return Error{
        fmt::format("accounts for {} of {} failed or cancelled tasks", index_count, closed_count)};
  }
  if (const std::uint64_t count = counts[kEvent] + record.last_purged_event().sequence();
      count < record.event_count()) {
    return Error{fmt::format("accounts for {} of {} task events", count, record.event_count())};
  }
  if (counts[kTombstone] < record.tombstone_count()) {
    return Error{
        fmt::format("holds {} of {} purged ids", counts[kTombstone], record.tombstone_count())};
  }
  return {};
}

}  // namespace fleetbrain

#pragma once

#include "ledger/state/task_transaction.h"
#include "ledger/state/write_table.h"

// A write without an Idempotency-Key cannot be told from a delayed copy of an equal write. So once
// one has succeeded, an equal one is refused if it could undo another write.
namespace fleetbrain {

// Four times as long as Linux retransmits a TCP segment. A later equal write is a new one.
inline constexpr Duration kMaxCopyDelay = 1h;

inline constexpr const char* kPossibleCopyMessage =
    "an equal request has succeeded within an hour, so this one can be its delayed copy; if it is "
    "new, "
    "send it with an Idempotency-Key header";

// Whether a write with `content_hash` has succeeded within kMaxCopyDelay of `time_ms`.
bool may_be_delayed_copy(const WriteTable& writes, const std::string& content_hash,
                         std::int64_t time_ms);
// Whether the operation would change a setting now. std::nullopt for an operation that undoes no
// write, because it is final or names the attempt, session or generation that it applies to.
std::optional<bool> predict_setting_change(const TaskTransaction& transaction,
                                           const proto::Operation& operation);

}  // namespace fleetbrain

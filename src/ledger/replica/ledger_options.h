#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "fleetbrain/time.h"
#include "ledger/state/ledger_version.h"

namespace fleetbrain {

// Limits of a LedgerNode. Tests lower them to reach compaction and snapshots sooner.
struct LedgerOptions {
  // The log keeps between one and two intervals of applied entries. An interval ends at whichever
  // of these two limits it reaches first.
  std::uint64_t compaction_entry_count = 10'000;
  std::size_t compaction_bytes = 32 << 20;
  // Reading or writing one chunk occupies the ledger thread for a few milliseconds.
  std::size_t snapshot_chunk_bytes = 256 << 10;
  // After a storage failure a replica stays stopped for a tenth of this, and for up to all of it
  // while the failures continue.
  Duration max_reopen_delay = 1s;
  // A leader or follower without writes syncs this often, so that a hung disk shows in its health.
  // A brain sets it. Virtual runs do not read the health
  // (journal/bugs/0.4.0/bug_hung_disk_replica_looks_healthy.md).
  std::optional<Duration> idle_sync_interval;
  // Requests beyond either limit get STATUS_OVERLOADED.
  std::size_t max_pending_request_count = 1 << 16;
  std::size_t max_pending_request_bytes = 256 << 20;
  // A larger message is announced; see TransitMonitor.
  std::size_t max_unannounced_message_bytes = 16 << 10;
  // A lower value makes the node advertise and apply only what an older build does.
  std::uint32_t max_ledger_version = kMaxLedgerVersion;
};

}  // namespace fleetbrain

# One damaged manifest lost tasks and picks for the whole site

**Found by** an independent tester (a model), ledger. The case is `tests/cases/ledger/truncated_manifest_loses_picks.py`.

**Symptom.** One manifest of three lost its last 32 bytes. That replica later led without 14 of 25 tasks, and 5 items moved twice.

**Cause.** RocksDB takes an incomplete last record for an interrupted write. It opened the previous version, deleted the newest
table file, and replayed the next log on top. The store had a current index and a hole.

**Fix.** `check_store` opens the database read-only, without a replay, before any file changes. In RocksDB 7.8.3 the manifest's
last sequence number is that of the last write in any table file that it has named (`VersionEdit::AddFile`), so the check needs no
new key, and also covers stores of earlier releases. It reports corruption if:

| Evidence | Lost |
|---|---|
| No `CURRENT`, but other files | `CURRENT` |
| No log at or above the manifest's log number | The log |
| The first record of the oldest log does not continue the manifest's last sequence number | The manifest's end, or an older log |
| An unnamed table file, older than every log, holds only later writes | The manifest's end, beside an empty log |
| A log from before the last completed open counts as live | The manifest's end |
| A later manifest has an `OPTIONS` file after it | The newest `CURRENT` |

Any other gap can come from a power loss. `LogGapFilter`, which now starts from the manifest's sequence number, ends the replay there.

**Rejected or wrong.**
- Requiring the log that the manifest names: after an open, it names a number that no log has.
- The first version took the oldest log for the start of the replay. RocksDB keeps an empty obsolete log, which a cut manifest makes
  live again; hence the fifth row.
- The deletion of an empty range takes a sequence number that no table file records. No release writes one, and `WriteBuffer` drops it.

**The hole spreads.** On 0.3.0, a replica that held 11 of 20 tasks gave the hole to a backup and, by snapshot, to a new member.
`backup verify` called the file complete, because it counted only picks. It now also counts tasks. No file shows a hole that an
earlier release has already opened, so only that command finds one. It cannot see a lost change to a record that still exists.

**Tests.** `StoreFilesTest.Damage*` and `tests/system/test_store_damage.py`. By hand, 25 successive stores of each release, left by
SIGKILL, SIGTERM or a torn log, opened without a quarantine, and with a sampled task of every submission.

**Cost.** Each open reads the manifest and opens the table files twice (not measured). No format change.

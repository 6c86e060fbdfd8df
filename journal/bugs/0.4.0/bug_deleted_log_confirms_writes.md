# Replicas confirmed writes to a deleted write-ahead log

- **Found by:** independent tester (a model), ledger.
- **Symptom:** after `*.log` was deleted on running brains, they confirmed 10 tasks, and an orderly
  restart lost them all.
- **Cause:** `fdatasync` succeeds on an unlinked file, and closing a store flushed no memtable.
- **Fix:** before and after each sync, the names of the logs and the manifest in use must have their
  inodes and no smaller sizes. Otherwise the sync fails. A store that has lost only logs flushes its
  memtables when it closes, so it reopens whole. One with empty memtables is still quarantined.
- **Tests:** `LostLogFailsTheSyncAndKeepsTheSyncedBatches`,
  `tests/cases/ledger/deleted_log_confirms_writes.py`.
- **Cost:** usually four `fstatat` calls per sync; their time was not measured.
- **Left:** a crash between the deletion and the flush loses the deleted log's batches.

# A missing write-ahead log was not noticed

**Found by** an independent tester (a model), ledger. The case is `tests/cases/ledger/missing_log_file_unnoticed.py`.

**Symptom.** After `*.log` was deleted on all replicas, the ledger served without 100 of 100 tasks. Without the older of two logs,
a replica served only the newer one's tasks.

**Cause and fix.** RocksDB replays whichever logs exist. [The store check](bug_truncated_manifest_loses_picks.md) requires the oldest.
The loss of a later one of several logs still leaves an old disk; there are several only during a flush.

**Tests.** `StoreFilesTest.Damage*`, `MissingOlderLogFileIsReportedAsCorrupt`, and `tests/system/test_store_damage.py`.

**Cost.** A store is also quarantined if its missing log was empty. `docs/storage.md` says how to accept the loss.

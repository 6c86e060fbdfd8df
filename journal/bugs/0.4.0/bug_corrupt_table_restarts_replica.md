# Corruption that a compaction found restarted the replica without a quarantine

**Found by** an independent tester (a model), ledger. The case is `tests/cases/ledger/corrupt_table_restarts_replica.py`.

**Symptom.** After one flipped bit in a table file, the replica stopped and reopened the same store 50 times in 40 s.

**Cause.** `SyncCompletion` carried only the error's text, and the replica took every failed sync for an I/O error.

**Fix.** It carries the kind too. The case now shows one stop and one quarantine.

**Test.** `StoreFilesTest.SyncCompletionReportsTheCorruptionThatACompactionFinds`.

**Cost.** None.

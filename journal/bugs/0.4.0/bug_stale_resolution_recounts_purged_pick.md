# An old resolution counted a purged pick again

- **Found by:** an independent tester (a model), recovery.
- **Symptom:** 2 picks for 1 item after a resolution in a discarded history, a purge and another restore.
- **Cause:** a task that was already closed when its record was repeated did not get `has_recovery_record`, so it could be purged.
- **Fix:** every closed task that a record names gets that flag, and a record is omitted from the command only if its task has it.
- **Tests:** `tests/cases/recovery/stale_resolution_recounts_purged_pick.py`; `RetentionTest.TaskThatADiscardedHistoryResolvedIsNeverPurged`, which failed without the fix.
- **Cost:** ledger version 4. A task gets the flag only in a generation that starts from a state of that version.

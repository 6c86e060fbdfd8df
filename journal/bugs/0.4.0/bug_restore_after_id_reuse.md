# A restore lost the picks and tasks of reused ids

- **Found by:** an independent tester (a model), recovery.
- **Symptom:** after a backup, a purge, a reuse of the ids and a restore, the site counted 6 picks for 9 moved items, and answered
  `picked` for three tasks that had never run.
- **Cause:** a purge left no trace outside the ledger, so the restored task was taken for the newer task with its id.
- **Fix:** brains record the hour before which all purged tasks closed. A generation takes that time, or the configured retention if that
  gives a later one, because the record can be lost and 0.3.0 wrote none. An older task *may* have been purged. A report or a resolution with
  a later attempt proves it, and purges the task again. A submission proves nothing, so it gets 409 until `ledger archive` has run.
- **Tests:** `tests/cases/recovery/restore_after_id_reuse.py`; `RetentionTest.ErasedPickOfAReusedIdIsCountedOnce`,
  `ErasedDoubtOfAReusedIdReturnsAlsoAfterTheResume` and `ErasedPurgeTest`, which failed without the fix.
- **Cost:** ledger version 4, and at most one record file for each hour of purged tasks. After a recovery, a duplicate of an expired
  task gets 409 instead of 200.

## Rejected, from reasoning

- Repeating the whole purge at the start of a generation. A purge takes any list of ids and can be interrupted, so a time does not
  identify its tasks: the repeat would delete tasks that no archive holds, millions of them in one command.
- Treating the submission as a new task. A task that was never purged would run twice.

## What remains

A backup that is itself older than the retention period can lack two tasks of one id. That needed
[another fix](bug_restore_older_than_retention.md). If the old task is `retryable`, the new pick is counted under it, with `picked_after_close`.

# A restore undid a retry with a resolution from an upgrade

- **Found by:** an independent tester (a model), operator.
- **Symptom:** a task was `queued` in the backup, and `failed` after its restore.
- **Cause:** below ledger version 3 a resolution writes its record but sets no flag, so the task became retryable once its robot had reported.
  The next generation applied the old record to the retried task.
- **Fix:** the report now sets the flag, so the retry is refused as for any resolved task. For tasks that were reported earlier, a generation
  omits a `failed` record of an attempt that a client has retried.
- **Tests:** `tests/cases/operator/upgrade_resolution_undoes_retry.py`; `Version2ResolutionTest`, which failed without the fix.
- **Cost:** ledger version 4.

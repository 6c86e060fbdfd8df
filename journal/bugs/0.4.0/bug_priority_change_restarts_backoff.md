# A priority change restarted the backoff of a retry

- **Found by:** an independent tester (a model), record.
- **Symptom:** a task whose priority changed every 3 s stayed queued beside an idle arm.
- **Cause:** the dispatcher took each new entry of the retry queue for a new failure. So did a declined assignment restart the backoff.
- **Fix:** the due time is kept until the task has another failed or returned attempt.
- **Tests:** `tests/cases/record/priority_change_restarts_backoff.py`; `RetryTest.PriorityChangeDoesNotRestartTheBackoff` and
  `ADeclinedAssignmentDoesNotRestartTheBackoff`, which failed without the fix.
- **Cost:** one entry in the leader's memory for each task with a retry.

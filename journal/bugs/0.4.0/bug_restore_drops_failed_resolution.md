# A second restore dropped the resolution of a reopened task as failed

- **Found by:** independent tester (a model), ledger.
- **Symptom:** the task was `cancelled`, without an attempt or an alarm, although its item may have moved.
- **Cause:** only a resolution as `picked` was repeated for a task that the backup has as cancelled. One as `failed` merely marked
  the task as resolved, so the arm's report was ignored too.
- **Fix:** a resolution as `failed` is repeated as well, if it is of ledger version 4 and of a later attempt than the task's.
  An older one can precede a retry and the cancellation.
- **Tests:** the case of this name; `PurgedOutcomeTest.RestoreRepeatsTheResolutionOfAReopenedTaskAsFailed`.
- **Cost:** none.

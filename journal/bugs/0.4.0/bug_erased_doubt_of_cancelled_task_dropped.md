# A moved item's task stayed cancelled

- **Found by:** independent tester (a model), record.
- **Symptom:** after a restore, a client cancelled a task before its arm reported an unknown outcome. The report left no trace.
- **Cause:** an erased attempt put only queued, assigned and retryable tasks in doubt.
- **Fix:** it also reopens a task that was cancelled in a later generation than the attempt's. The result no longer depends on the order of the two.
  A further restore repeats a resolution as `picked` or `failed` for a task that its backup has as cancelled.
- **Rejected:** an alarm alone, which leaves no way to count the pick.
- **Tests:** the case of this name; `PurgedOutcomeTest.ErasedDoubtReopensATaskThatWasCancelledAfterTheRestore`.
- **Cost:** after a recovery, `in_doubt` can follow `cancelled`. The task runs only if an operator requeues it.

# A restore ignored a raised `retention_days`

- **Found by:** a lead from reading the code.
- **Symptom:** a reported pick that an erased purge had passed was purged at once, although the period had been raised from 30 to 90 days.
- **Cause:** such a task has the time of its report, so it counted as expired under any period.
- **Fix:** it expires when the recorded purge's bound does.
- **Test:** `PurgedOutcomeTest.RaisedRetentionKeepsAPickThatAnErasedPurgeHadPassed`.
- **Cost:** its id gets 409 until then.

## Two related leads, left as they are

- **A 409 for an id that only another history has purged.** The ledger cannot tell a reuse from a duplicate, so it refuses, as [documented](../../../docs/operations/retention.md#after-a-recovery).
- **`ledger resume` is refused over one pick although every arm has reported.** It happens if a reused id's purge record is lost. The second pick
  then is really uncounted, and its task has an alarm. Naming any arm resumes the site: `ReusedIdWithoutItsPurgeRecordNeedsAnAcceptedRobotToResume`.

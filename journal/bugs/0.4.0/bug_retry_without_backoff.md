# A task that an arm gave back was retried without a backoff

- **Found by:** fuzzer seed 200139197.
- **Symptom:** the arm got the same task again 175 ms after giving it back.
- **Cause:** the arm lost cloud control for a moment, and its sync that accepted no task crossed the reply with the assignment. The ledger
  took that sync as a decline, and queued the task. The arm still started the attempt, and its give-back matched none.
- **Fix:** the arm accepts no assignment from the reply to a sync that precedes such a sync. If the decline is lost, the next reply repeats the assignment.
- **Rejected:** counting the late give-back in the ledger. Another arm can have the task by then.
- **Test:** `SyncTimingTest.IgnoresAnAssignmentThatALaterSyncHasDeclined`, which failed without the fix.
- **Cost:** none measured. Released SDKs keep the race. Seed 200063324 had the same report, and no longer reproduces it.

# A discarded history's resolution closed a later task

- **Found by:** independent tester (a model), operator.
- **Symptom:** after a purge and a restore, one pick was counted twice, and a new task with the same id became `picked`.
- **Cause:** the record of a resolution named only the id.
- **Fix:** it also holds the submission time. A recovery skips another history's resolution of a task that this history has purged.
- **Tests:** the case of this name; `RetentionTest.DiscardedResolutionOfAPurgedTaskIsNotRepeated`, which failed without the fix.
- **Cost:** 7 bytes in each record's name.
- **What remains:** records from before ledger version 4 have no time, and are always repeated.

# A requeued task was purged

- **Found by:** independent tester (a model), record.
- **Symptom:** a task that an operator had requeued got 404 after `ledger archive`.
- **Cause:** only its unreported attempt protected it, until the robot reported.
- **Fix:** from ledger version 4 on, a task with a `requeue_count` never expires.
- **Tests:** the case of this name; `RetentionTest.RequeuedTaskIsNeverPurged`, which failed without the fix.
- **Cost:** such tasks stay on disk.

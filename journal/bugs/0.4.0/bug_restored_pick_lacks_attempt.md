# A pick that was saved again had no attempt in its task

- **Found by:** an independent tester (a model), record.
- **Symptom:** `state=picked` with `attempts=[]`, so the reason and the result of a short pick were missing.
- **Cause:** `record_unknown_pick` stored no attempt record. A second reported pick also left `attempt` below the newest record.
- **Fix:** it stores the record, and a later second pick raises `attempt`.
- **Tests:** `tests/cases/record/restored_pick_lacks_attempt.py`; `RetentionTest.RecreatedTaskListsEachReportedPick`, which failed without the fix.
- **Cost:** ledger version 4.

# A purged task returned in doubt

- **Found by:** an independent tester (a model), recovery.
- **Symptom:** after a second restore, a picked and purged task was `in_doubt`, and its resolution counted it again.
- **Cause:** the journal's `unknown` record of an interrupted attempt has no feed position, so it was taken for an erased attempt.
- **Fix:** the tombstone of [bug_purged_pick_counted_again.md](bug_purged_pick_counted_again.md). It needs no change of the SDK.
- **Tests:** `tests/cases/recovery/purged_task_returns_in_doubt.py`; `RetentionTest.InterruptedAttemptOfAPurgedTaskRaisesNoDoubt`, which failed without the fix.
- **Cost:** ledger version 4.

# An erased doubt was listed as `not_picked`

- **Found by:** an independent tester (a model), record.
- **Symptom:** the task was in doubt, but its only attempt with a robot read `not_picked`, and the arm's reason was missing.
- **Cause:** a generation withdraws each assignment as not picked, and the robot's report did not correct that record.
- **Fix:** the report is stored under its own attempt, also if the task is in doubt already.
- **Tests:** `tests/cases/record/restored_attempt_reads_not_picked.py`; `DiscardedHistoryTest.ErasedDoubtIsListedUnderItsRobotsAttempt`, which failed without the fix.
- **Cost:** ledger version 4.

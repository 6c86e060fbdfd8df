# After a journal failure, a restart closed open fingers without a permit

- **Found by:** independent tester (a model), record.
- **Symptom:** the journal failed during a pick, and the arm placed the item. A later restart commanded the fingers from 76 to 0 mm. An old copy of the journal did the same.
- **Cause:** the record of an open attempt was restored unless the fingers were back at their open width.
- **Fix:** fingers that are wider than the recorded item, by twice the resolution and 2%, are not closed. The state is still `kInterrupted`. So that this drops no
  item that has shifted, the record follows the width during a contact.
- **Wrong guess:** that no fix was possible, because a held item can become wider. That is ambiguous only if it happens while nothing is recorded.
- **Cost:** an item that widens that much while the runtime or its journal is down loses its gripping force. `GripTest.RestartClosesWiderFingersOnlyDuringTheAttempt`
  required that closing, on the same inputs as this bug. Its replacement widens the item 30 ms before the restart.
  `test_released_journal.py` passed 45 mm for a recorded item of 30 mm; it now passes 33 mm, and requires the exact command.
- **Remains:** an old record still closes fingers that are no wider than its item, and any gripper declared as `kNone`. A held item gives the same record and
  measurement, so no rule on them is right in both cases. Only the ledger could tell that the journal is old, and the first command cannot wait for it. Likewise,
  without a journal a held item measures the same as half-open fingers.
- **Tests:** `OldRecordTest.RestartDoesNotClose*`, which failed before the fix.
- **Case:** `tests/cases/record/failed_journal_repeats_closing.py`.
- **Later:** the rule now applies only to a [stale record](../../decisions/robot/grip_across_restarts.md), which ends this cost and restores both tests.

# A crash during a release closed the fingers at the restart

**Found by** an independent tester (a model), SDK. The case is `tests/cases/sdk/crash_during_release_closes_gripper.py`.

**Symptom.** A `kNone` gripper's driver passed 0 in each first tick, and its last command afterwards. After a SIGKILL during a journal write, the first
command went from 55 mm to 0, onto the placed item and without a permit. No release had this bug.

**Cause.** With a stale record, [0 counted as a missed closing](bug_restart_opens_fully_closed_gripper.md) if the driver had passed a wider width at the permit.
That does not show what it passes in a first tick, and an interrupted write makes a record stale too.

**Fix.** The grip record states that the driver has passed 0 for open fingers, in its boot's first tick or since. Such a driver's 0 never closes them.
The statement lasts until a boot with another first width. Separating failed from interrupted writes was not chosen: the fingers would still close after a failed one.

**Test.** `UnmeasuredWidthTest.StaleRecordClosesNoFingersWhoseDriverPassesZeroAtEachBoot`, which failed before the fix.

**Cost.** One optional field. A driver that passes real commands is mistaken for such a driver after a boot with fully closed fingers and no recorded closing. If the journal
then misses a full closing, the next restart opens them.

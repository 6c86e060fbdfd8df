# A restart closed fingers that were wider than their journal said

**Cause.** In an open attempt, a restart repeated the journal's command unless the record was marked stale. Fingers that had been opened by hand
from 40 to 60 mm, or whose journal was an old copy, closed to 20 mm without a permit.

**Rule.** Fingers that are wider than the recorded item, by more than the sensor's error, stay where they are. The attempt is `kInterrupted`.
That was already the rule after the outcome, so two conditions became one.

**The choice.** An item that expands while the runtime is down gives the same record and width, and
[0.4.0 assumed that](../../decisions/robot/grip_across_restarts.md). It needs a growth of 4% of the gripper's range, against the drive's held command, and
within a restart; growth while the runtime runs is journaled. The other cause has a hand between the fingers. A holding signal proves an item, and keeps the grip.

| Threshold | Result |
|---|---|
| That of a stale record, 6% | A closing from 80 to 76 mm was still repeated |
| That after the outcome, 4% | All three cases pass, as do the restart fuzzer on five sensors and the 18 cases about grips |

**Tests.** `RestartWidthTest`. `GripTest.RestartClosesWiderFingersOnlyDuringTheAttempt` required the closing; its successor
`RestartKeepsTheGripUnlessTheFingersAreWider` keeps its other three assertions.
`test_released_journal.py` restarted two fixtures at 45 mm whose fingers were recorded at 30 mm, and required the closing too. It now requires
their recorded command at 31 mm, and no closing at 45 mm.

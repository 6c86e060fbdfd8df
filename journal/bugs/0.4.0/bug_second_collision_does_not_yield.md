# The command did not yield to a second obstacle

**Found by** an independent tester (a model), SDK. The case is `tests/cases/sdk/second_collision_does_not_yield.py`.

**Symptom.** A joint that had been blocked once was later blocked 0.15 rad before that position. The command stayed 0.22 rad inside the obstacle,
and the joint reached 11 rad/s on its release.

**Cause.** [The fix for offsets](bug_measurement_offset_moves_command.md) never discarded the record of a restart, so the second error looked like the first one's return.

**Fix.** The record ends once the joint has followed its command, with less than half of that error, to another position or for 2 s. An offset or a sag does
neither. A reset at another position meets the first condition.

**Tests.** `SecondErrorTest.CommandYields*`, which failed before the fix.

**Cost.** A sag that needs over 2 s to reach half of the error limit counts as a new push each time. No release had this bug.

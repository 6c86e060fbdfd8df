# A reset closed a gripper whose width is no measurement

- **Found by:** independent tester (a model), sdk.
- **Symptom:** with a driver that passes 0, `reset_motion` moved the command from 80 to 0 mm in one tick, without a permit.
- **Cause:** a reset took the width as the command, whatever the sensor. So did a boot's first tick, and a restart lowered a recorded command to it.
- **Fix:** a width that is declared as unmeasured never narrows the command in a reset, and an undeclared one counts only once it has changed by 2%.
  In a first tick, an unmeasured width at the minimum is a placeholder: the command is the recorded grip, or else fully open.
- **Cost:** such a gripper opens at a boot without a recorded grip, also if 0 was a true echo (but see [the exception](bug_restart_opens_fully_closed_gripper.md)). An undeclared constant of 0 still closes the fingers at
  a boot, because it equals the measurement of closed fingers.
- **Failed attempt:** keeping the 0 if the holding signal is true. It closed on an item that had no permit (`TwoGripperFuzzTest`, seed 57).
- **Tests:** `ConstantWidthTest` and `UnmeasuredWidthTest`, which failed before the fix.
- **Case:** `tests/cases/sdk/reset_closes_unmeasured_gripper.py`.

# A restart closed open fingers whose driver passes 0 in its first tick

- **Found by:** independent tester (a model), fixes.
- **Symptom:** the command went from 80 to 0 mm without a permit.
- **Cause:** the journal had no command for reopened fingers, so the 0 counted as a closing that it had missed.
- **Fix and cost:** see [the grip across a restart](../../decisions/robot/grip_across_restarts.md).
- **Tests:** `RestartFuzzTest`, and the case `tests/cases/sdk/restart_closes_open_unmeasured_gripper.py`, which failed before the fix.

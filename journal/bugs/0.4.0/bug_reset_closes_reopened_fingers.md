# A reset closed fingers that were opened by hand

- **Found by:** independent tester (a model).
- **Symptom:** fingers that had closed from 60 mm, and were opened to 70 mm, got a command of 0.
- **Cause:** the width from which they closed was the widest since the permit, and not that of their last rest.
- **Fix and cost:** see [the grip across a restart](../../decisions/robot/grip_across_restarts.md).
- **Tests:** `NarrowApproachTest`, and the case `tests/cases/sdk/reset_closes_reopened_fingers.py`, which failed before the fix.

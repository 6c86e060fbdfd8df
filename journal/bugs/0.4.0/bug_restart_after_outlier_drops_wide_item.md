# One sample of 0 made a restart drop a wide item

- **Found by:** independent tester (a model), fixes.
- **Symptom:** the command went from 0 to the item's 74 mm.
- **Cause:** the sample became the recorded width, which could not rise again within 10% of the open width.
- **Fix and cost:** see [the grip across a restart](../../decisions/robot/grip_across_restarts.md).
- **Tests:** `RestartFuzzTest`, and the case `tests/cases/sdk/restart_after_outlier_drops_wide_item.py`, which failed before the fix.

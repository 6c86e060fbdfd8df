# A dropout and 0.1 mm of jitter made a restart drop the item

- **Found by:** independent tester (a model), fixes.
- **Symptom:** the command went from 0 to the item's 40 mm.
- **Cause:** any opening erased the width by which the item was recognized after a dropout.
- **Fix and cost:** see [the grip across a restart](../../decisions/robot/grip_across_restarts.md).
- **Tests:** `RestartFuzzTest`, and the case `tests/cases/sdk/restart_after_dropout_with_jitter_drops_item.py`, which failed before the fix.

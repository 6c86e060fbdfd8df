# A dropout made a restart drop a soft item

- **Found by:** independent tester (a model), fixes.
- **Symptom:** the command went from 0 to the item's 39.4 mm.
- **Cause:** after a dropout, the item was recognized only at its earlier width.
- **Fix and cost:** see [the grip across a restart](../../decisions/robot/grip_across_restarts.md).
- **Tests:** `RestartFuzzTest`, and the case `tests/cases/sdk/restart_after_dropout_drops_soft_item.py`, which failed before the fix.

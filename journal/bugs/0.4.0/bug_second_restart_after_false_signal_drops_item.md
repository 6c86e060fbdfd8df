# A briefly false holding signal made the second restart drop the item

- **Found by:** independent tester (a model), fixes.
- **Symptom:** the command went from 0 to the item's 40 mm.
- **Cause:** a contact that was not known to be permitted was recorded without its width, so the real width looked like a release.
- **Fix and cost:** see [the grip across a restart](../../decisions/robot/grip_across_restarts.md).
- **Tests:** `RestartFuzzTest`, and the case `tests/cases/sdk/second_restart_after_false_signal_drops_item.py`, which failed before the fix.

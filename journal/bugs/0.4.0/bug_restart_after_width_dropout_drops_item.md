# A past sensor dropout made a restart drop the item

- **Found by:** independent tester (a model), arm.
- **Symptom:** after a width of 0 for 300 ms, a later restart commanded the item's width. A regression of an unreleased fix; 0.3.0 passes.
- **Cause:** the dropout ended the grasp, and the returning contact was recorded as unpermitted.
- **Fix:** a contact that returns at the held item's width, with no opening since, is recorded as that item.
- **Cost:** another item that replaces a lost one at the same width, within twice the resolution, is kept too.
- **Tests:** `SensorEvidenceTest.RestartKeepsTheGripAfterASensorDropout`, which failed before the fix.
- **Case:** `tests/cases/sdk/restart_after_width_dropout_drops_item.py`.

# The second of two restarts dropped the item

- **Found by:** independent tester (a model), arm.
- **Symptom:** with a late first holding signal, the second restart commanded the item's width. A regression of an unreleased fix; 0.3.0 passes.
- **Cause:** the restored grip of an ended attempt was recorded like an unpermitted contact, without its width, so the real width looked like a release.
- **Fix:** whether a contact was permitted is tracked apart from whether it may tighten. A permitted grip keeps its width.
- **Cost:** none known. An unpermitted contact can still lose its force in a restart.
- **Tests:** `GripEvidenceTest.RestartsKeepTheGripOfAnEndedAttemptBeforeTheFirstSignal`, which failed before the fix.
- **Case:** `tests/cases/sdk/second_restart_drops_item.py`.

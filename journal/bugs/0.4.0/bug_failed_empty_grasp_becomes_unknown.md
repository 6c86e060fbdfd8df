# `kFailed` with empty fingers at rest put the task in doubt

- **Found by:** independent tester (a model), arm.
- **Symptom:** without a declared sensor, pads that met at 2 mm turned `kFailed` into `kUnknown`. A regression of an unreleased fix; 0.3.0 passes.
- **Cause:** the outcome waited for any width error to settle, and the stall then counted as a new contact.
- **Fix:** without a sensor, the outcome waits only while the error exceeds 10% of the range, the bound of an undeclared sensor's error.
- **Cost:** with a smaller compression, `kFailed` is believed 100 ms after the command has stopped, as documented.
- **Tests:** `WidthOffsetTest`, which failed before the fix.
- **Case:** `tests/cases/sdk/failed_empty_grasp_becomes_unknown.py`.

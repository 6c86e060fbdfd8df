# A reset after invalid measurements restored an old gripper command

- **Found by:** independent tester (a model), sdk.
- **Symptom:** the command went from 34.7 to 41.0 mm in one tick, which released a 40 mm item.
- **Cause:** the grip monitor saw no command during invalid measurements, and was one tick behind in any case. A reset, and the journal, used its copy.
- **Fix:** the monitor sees every command, with the newest valid positions, and a reset keeps the limiter's own command.
- **Cost:** a gripper whose own width stays invalid during a closing counts as touching an item.
- **Tests:** `GripEvidenceTest.Reset*`, which failed before the fix.
- **Case:** `tests/cases/sdk/reset_after_invalid_measurement_opens_grip.py`.

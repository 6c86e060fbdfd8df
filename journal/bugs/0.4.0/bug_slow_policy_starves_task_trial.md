# With a slow policy, a working arm never got its trial

- **Found by:** independent tester (a model), fixes. No release had this bug.
- **Symptom:** after one stall of a 250 ms policy, the working arm was in fallback for 6.8 s, and lost its task.
- **Cause:** the [reference with a task](bug_model_stall_quarantines_arm.md) was valid for a fifth of the horizon. The trial's request expired during the
  calibration, an idle batch ran, and the reference was too old again.
- **Fix:** a calibration stays valid for three horizons, while the worker's newest batch is recent and timely, and no worker has failed.
- **Tests:** `CalibrationTest.CalibrationWithATaskStaysValidAcrossAnIdleBatch`, and the case `tests/cases/policy/slow_policy_starves_task_trial.py`.
- **Cost:** a stall of the model that starts between a calibration and its trial can fail that trial.

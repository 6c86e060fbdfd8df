# A restart opened the fingers although the holding signal was true

- **Found by:** independent tester (a model), sdk.
- **Symptom:** the first command was 80 mm on a 40 mm item, and the state `kIdle`.
- **Cause:** the rules for fingers that were forced open trusted a width that was not declared as measured, and ignored the signal.
- **Fix:** a true signal keeps the grip. An unmeasured width shows a release only if the signal is false.
- **Same kind:** `TwoGripperFuzzTest` found restarts that dropped the item of a reported attempt, because its recorded width was too narrow: a delayed
  measurement from before an opening (seed 19), or from before the item spread the fingers (seed 105). The record now follows both.
- **Cost:** with `kNone`, a restart restores the grip of a reported attempt whatever the width is.
- **Tests:** `UnmeasuredWidthTest.RestartKeepsTheGrip*`, which failed before the fix, and `TwoGripperFuzzTest`.
- **Case:** `tests/cases/sdk/restart_ignores_holding_signal.py`.

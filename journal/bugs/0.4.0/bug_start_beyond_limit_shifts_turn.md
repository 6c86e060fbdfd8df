# A start just beyond a limit was shifted by a turn

- **Found by:** independent tester (a model), arm.
- **Symptom:** a joint with a range of 0 to 7 rad started at -0.02 and was driven to -3.28. A regression of an unreleased fix; 0.3.0 passes.
- **Cause:** in a range of a turn or more every angle has an equivalent, so 0.01 rad of overtravel looked like a wrapped encoder.
- **Fix:** such a range tolerates an eighth of a turn.
- **Cost:** a wrapped reading within that tolerance is taken as given, as in 0.3.0. A larger overtravel is still shifted.
- **Tests:** `WrappedStartTest.FirstMeasurementIsInTheTurnOfTheRange`, which failed before the fix.
- **Case:** `tests/cases/sdk/start_beyond_limit_shifts_turn.py`.

# Skipped ticks took a joint with `max_jerk` above `max_velocity`

- **Found by:** independent tester (a model), sdk.
- **Symptom:** commands reached 1.073 times the limit.
- **Cause:** the ramp to the limit was planned as if all later steps were as long as the current one.
- **Fix:** the acceleration is bounded by the ramp in continuous time, which steps of any length can follow. A final clamp of the velocity would break the jerk limit.
- **Cost:** the ramp to `max_velocity` starts to level off about half a step earlier.
- **Tests:** `UnequalStepTest.JointWithAJerkLimitStaysWithinEveryLimit`, which failed before the fix.
- **Case:** `tests/cases/sdk/skipped_ticks_exceed_velocity.py`.

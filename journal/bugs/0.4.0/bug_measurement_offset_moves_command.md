# A constant measurement offset moved the command without bound

- **Found by:** a lead without a script.
- **Symptom:** an offset of 0.05 rad, with `max_following_error` 0.03, moved the command by 27 rad in 30 s. A sag of 0.15 rad, with the default limit, moved it 36 rad out of the range.
- **Cause:** each following error restarted the command at the measured position, which added the offset again.
- **Fix:** such a restart stays within the range, and keeps the command if the joint has moved with the previous restart and has the same error, within 50%.
- **Cost:** a second push of about the same size and direction, [within 2 s](bug_second_collision_does_not_yield.md), stops the arm, but the command does not yield to it.
- **Tests:** `MeasurementOffsetTest`, `RestartTest.SaggingArm*` and `RestartTest.FollowingErrorDoesNotMove*`, which failed before the fix.

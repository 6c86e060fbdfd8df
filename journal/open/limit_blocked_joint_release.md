# Limit: a blocked joint is fast in the instant of its release (known bug 2.8)

A position servo accelerates in proportion to its error, and a release falls between two ticks. No command can act before the next measurement, so the
peak (1.65 rad/s against a planned 0.8, in [the earlier measurement](../decisions/robot/motion_supervision.md#second-review)) is set by the error that was allowed before.

That error cannot be 0. A healthy servo with 50 ms of delay shows no motion for 50 ms after a command starts, exactly as a blocked one does, so a
rule that stops the second stops the first at each start. `max_following_error` sets a smaller error for a faster servo; only the drive can limit the peak itself.

The attempts are in that record: detecting the release cut the speed over 20 ms from 2.03 to 0.83 rad/s, and left the instantaneous peak.

Retries do not end because only a command shows that an obstacle has gone: a blocked and a free joint at rest measure the same. They use a tenth of the steady
error, except once in 5 s, and `following_error_count` lets the integrator stop them.

`MotionKnownIssueTest.ReleasedJointExceedsThePlannedSpeed` shows the peak.

# A slow clock got new tasks purged

- **Found by:** an independent tester (a model), recovery.
- **Symptom:** one leader was 100 days behind. Its tasks were purged seconds after their picks, and ran again when resubmitted.
- **Cause:** the closing time was one leader's wall clock, with no lower bound.
- **Fix:** the state records each backward step of the commands' time by a minute or more, with the range of times that followed. A task
  that closed in that range ages from the first command that has reached the previous time again (`ClockHistory`).
- **Tests:** `tests/cases/recovery/purge_after_slow_clock.py`; `RetentionTest.TaskThatClosedUnderASlowClockAgesFromItsCorrection` and
  `OneFastClockDoesNotStopLaterPurges`, which failed without the fix.
- **Cost:** ledger version 4, one write a minute, and one record for each step. Some tasks are kept longer: those that really closed in such a
  range, and those that closed between two terms of a fast leader, which age from its second time.

## Rejected, from reasoning

Using the highest command time as the closing time. It stands still on an idle site, and one fast clock raises it for good.

## What remains

A slow clock that is still ahead of the site's newest command looks like the passage of time, and shortens the window by up to the site's
idle time. The wait for a permit of ledger version 1 still uses the stored time of its doubt.

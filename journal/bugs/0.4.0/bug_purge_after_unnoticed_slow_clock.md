# Two more clock errors got new tasks purged

- **Found by:** the README's known issues.
- **Symptom:** tasks of a slow leader expired at once if the site had been idle for longer than the error, or if an earlier clock was fast by more.
- **Cause:** a backward step was measured only against the newest command.
- **Fix:** with retention, an idle leader commits its time each hour. A backward step also counts against the times before the last 16 forward steps.
- **Tests:** `RetentionTest.SlowClockOnAnIdleSiteShortensNoWindow` and `SlowClockAfterAMuchFasterOneShortensNoWindow`, which failed without the fix.
- **Cost:** one command an hour.
- **What remains:** a site that was off, and starts with a clock that is slow by less than its downtime. Its commands equal those of a site with
  a correct clock that was off later, so no rule can separate them. The same holds if the leader's and the CLI's clocks are both fast.

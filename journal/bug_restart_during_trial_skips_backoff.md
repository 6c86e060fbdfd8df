# A suspended arm that restarted in each trial had no backoff

- **Found by:** earlier work that was never released (commit 1cf4112).
- **Symptom:** it got the next shared task at once after each restart.
- **Cause:** every restart was taken for a repair.
- **Fix:** only the restart of an idle robot starts a trial.
- **Tests:** `RetryTest.RestartDuringATrialKeepsTheBackoff`, which failed without the fix.
- **Cost:** none.

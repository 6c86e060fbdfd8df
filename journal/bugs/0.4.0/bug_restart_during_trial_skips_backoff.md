# A suspended arm that restarted in each trial had no backoff

- **Found by:** earlier work that was never released (commit 1cf4112).
- **Symptom:** it got the next shared task at once after each restart.
- **Cause:** every restart was taken for a repair.
- **Fix:** only the restart of an idle robot starts a trial.
- **Tests:** `RetryTest.RestartDuringATrialKeepsTheBackoff`, which failed without the fix.
- **Cost:** none.

Fuzzer seeds 830001533, 830005190 and 830023451 ("not suspended after 7 to 17 failed grasps") had this cause: the arm was suspended, and restarted
during its trial. Their scenarios, on 40 seeds each, violate P8 6 times on release 0.3.0, and never now.

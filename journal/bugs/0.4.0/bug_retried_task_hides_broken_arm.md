# A client's retry hid a broken arm

- **Found by:** earlier work that was never released (commit 1cf4112).
- **Symptom:** an arm that had failed three tasks to their limit was not suspended when another arm picked them after retries.
- **Cause:** a retry clears the fields from which failed grasps were attributed.
- **Fix:** the attempt records before the retry count too.
- **Tests:** `RetryTest.PicksOfRetriedTasksSuspendTheRobotThatFailedThem`, which failed without the fix.
- **Cost:** ledger version 4.

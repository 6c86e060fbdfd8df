# A confirmed `robot release` was lost with the leader

- **Symptom:** the leader failed before its next replies to the brains. The quarantine continued, and a suspended robot waited for its backoff.
- **Cause:** the release changed only the leader's memory. A new leader also confirmed one before any brain had reported the quarantine.
- **Fix:** from ledger version 5, the robot's record holds the released quarantine's sequence and the next permit number. A leader that knows no
  quarantine of the robot answers 429 during its first four report intervals.
- **Tests:** `AdminRequestTest.ConfirmedReleaseOutlivesItsLeader*`, `RetryTest.ReleaseOfASuspendedRobotOutlivesItsLeader`.

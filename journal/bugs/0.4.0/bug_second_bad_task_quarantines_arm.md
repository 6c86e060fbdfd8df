# A second bad task quarantined a healthy arm

- **Found by:** independent tester (a model), policy.
- **Symptom:** the whole arm was refused for a minute, although it had picked five tasks between the two.
- **Cause:** the other brains learned of a quarantine, but not of the trial that cleared it.
- **Fix:** the brain that clears a robot reports that, and the leader relays it. Another task no longer doubles the duration.
- **Tests:** `BlameTest.RelayedClearanceKeepsTheNextQuarantineToItsTask`, `BlameTest.SuccessWithATaskClearsTheFailedTasks`, and the case `tests/cases/policy/second_bad_task_quarantines_arm.py`.
- **Cost:** none measured. A brain that is cut off from the leader during those seconds still misses the clearance.

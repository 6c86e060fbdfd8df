# A released quarantine returned after a link outage

- **Found by:** independent tester (a model), policy.
- **Symptom:** an arm that was released during an outage of 75 s was quarantined again for 85 s.
- **Cause:** the robot carries a remaining time that does not age, and the brain adopted it with the robot's next lease.
- **Fix:** a brain that has seen a quarantine of that duration end runs a trial instead. It keeps the duration when it erases the record.
- **Rejected:** ageing on the robot, which knows nothing of a release, and which released SDKs lack.
- **Tests:** `BlameTest.RobotCannotCarryBackAQuarantineThatHasEnded`, and the case `tests/cases/policy/release_undone_after_link_outage.py`.
- **Cost:** a brain that has restarted since the release still adopts the old time.

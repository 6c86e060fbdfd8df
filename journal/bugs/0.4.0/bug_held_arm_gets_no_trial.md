# A held arm got no trial

- **Found by:** independent tester (a model), policy.
- **Symptom:** with `idle = "hold"`, an arm stayed quarantined after one bad task, and was refused whole after a second.
- **Cause:** a held arm never reaches the policy, so nothing cleared it.
- **Fix:** an arm is not held between a quarantine and its first successful trial.
- **Tests:** `BlameTest.HeldRobotGetsItsTrial`, and the case `tests/cases/policy/held_arm_gets_no_trial.py`.
- **Cost:** one call of the policy.

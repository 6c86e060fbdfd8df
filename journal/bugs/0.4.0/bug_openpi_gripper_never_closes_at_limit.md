# The gripper never closed while a joint was commanded beyond its range

- **Found by:** independent tester (a model), policy.
- **Symptom:** a fast model commanded 0.05 rad beyond `max_position` and a closed gripper, which stayed open.
- **Cause:** a regression of [the fix of the early grasp](bug_openpi_velocity_limit_early_grasp.md). The gripper waited
  for the measured position to approach a first row that it could never reach.
- **Fix:** an arm joint's plan ends at its range, and the remaining distance is that of the command, so a joint in
  contact does not block the gripper either. See also [the early release](bug_openpi_velocity_limit_early_release.md).
- **Tests:** `ActionResamplerTest.GripperDoesNotWaitForAFirstRowThatTheArmNeverReaches`, and the case
  `tests/cases/policy/openpi_gripper_never_closes_at_limit.py`.
- **Cost:** none known.

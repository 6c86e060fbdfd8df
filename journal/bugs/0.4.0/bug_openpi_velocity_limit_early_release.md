# The gripper opened before a slowed openpi arm arrived

- **Found by:** independent tester (a model), policy.
- **Symptom:** every row had the destination, 0.5 rad away, and an open gripper. The fingers released on the way.
- **Cause:** the first row's width applies at once, and [the wait for a distant first row](bug_openpi_velocity_limit_early_grasp.md)
  covered only closing.
- **Fix:** a gripper holds its width, in both directions, while the arm's command is more than one action step from
  the first row. The distance that the second row adds in the same direction is exempt.
- **Rejected:** waiting for every distant first row. That of a steady motion above `max_velocity` moves on with each
  observation, so fingers that should open during the approach would arrive closed.
- **Tests:** `ActionResamplerTest.GripperNeitherOpensNorClosesBeforeASlowedArmArrives`, and the case
  `tests/cases/policy/openpi_velocity_limit_early_release.py`.
- **Cost:** a stroke in the first row of a steady motion can start up to one row's distance early.

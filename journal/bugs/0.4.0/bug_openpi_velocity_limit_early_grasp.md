# The gripper closed early if a velocity limit slowed an openpi plan

- **Found by:** independent tester (a model), policy.
- **Symptom:** with a plan of 1.2 rad/s and a `max_velocity` of 0.5, the fingers closed 0.09-0.12 rad before the
  item.
- **Cause:** the tracker delayed the joints' common phase only for the acceleration limit. Velocity actions were
  scaled down without more time, which shortened their path.
- **Fix:** the phase advances only as fast as every arm joint's `max_velocity` allows, for all action kinds, and is
  also delayed for braking. A gripper does not close while the arm is more than one action step from the first row.
  The case now measures at most 0.003 rad.
- **Tests:** `ActionResamplerTest.VelocityLimitDelaysTheGripperAndTheOtherJoints` failed without the fix. The case
  is `tests/cases/policy/openpi_velocity_limit_early_grasp.py`.
- **Cost:** grippers and other joints wait for the limited joint. Velocity actions above the limit cover their
  whole distance, in more time.
- **Failed attempts:** the first version did not scale the other joints' highest speed, which changed the
  direction, and took rounding for a limit. Existing tests showed both.

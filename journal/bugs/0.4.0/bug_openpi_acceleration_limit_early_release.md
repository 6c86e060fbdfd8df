# The gripper opened before an openpi arm had accelerated

- **Found by:** independent tester (a model), SDK and connectors.
- **Symptom:** every row had a destination 0.14 rad away and an open gripper. The item was released before the arm had moved.
- **Cause:** [the wait for a distant first row](bug_openpi_velocity_limit_early_release.md) considered only `max_velocity`.
- **Fix:** the distance that the arm can cover in one action step also depends on its committed velocity and `max_acceleration`.
- **Tests:** `ActionResamplerTest.GripperWaitsForAnArmThatOnlyItsAccelerationLimitSlows`, and the case of this name.
- **Cost:** a gripper does not wait for less than a fifth of one step at `max_velocity` (0.03 rad on a Panda at 15 Hz), since a
  model's noise would otherwise hold it in every chunk.

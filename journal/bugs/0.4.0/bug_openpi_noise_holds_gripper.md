# A model's noise held the gripper

- **Found by:** independent tester (a model), of the recent fixes.
- **Symptom:** with 0.02 rad of noise on an arm at rest, a stroke of 0.6 s took 1.4 to over 4 s.
- **Cause:** [the wait for an accelerating arm](bug_openpi_acceleration_limit_early_release.md) took one noisy row of any joint for a destination, and braked the gripper in mid-stroke.
- **Fix:** a distance that only `max_acceleration` prevents counts as far as the first three rows agree, and does not interrupt a stroke above a quarter of the gripper's `max_velocity`.
- **Tests:** `ActionResamplerTest.NoiseOfSingleRowsDoesNotHoldTheGripper` and `SmallOffsetOfAChunkDoesNotInterruptAStroke`, and the case of this name.
- **Cost:** such a stroke does not wait for a new destination within one step at `max_velocity`. An offset that all rows of a chunk share equals a destination, so it still delays a stroke's start:
  with 0.02 rad of it, ten strokes took 0.5 to 1.7 s.

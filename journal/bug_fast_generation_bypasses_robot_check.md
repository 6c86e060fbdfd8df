# A generation from a fast clock bypasses the robot check (open)

- **Found by:** independent tester (a model), recovery.
- **Symptom:** a brain whose clock was 10 minutes fast was force-recovered, worked and failed. The old replicas had no record of it, and
  returned with `declare-lost` within those 10 minutes. 6 of 6 items moved twice, without an alarm.
- **Cause:** `Node::has_outlasted_generation` compares the quorum's start with the generation, which are times of different clocks.
- **Not fixed:** refusing generations ahead of the leader's clock would only delay the repeated picks until that clock has passed them.
- **Avoidance:** collect the records before `declare-lost`, or use `force-recover`.
- **Test:** `tests/cases/recovery/fast_generation_bypasses_robot_check.py`, which fails.

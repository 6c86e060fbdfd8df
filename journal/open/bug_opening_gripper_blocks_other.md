# An opening gripper blocks the other one for seconds (open)

- **Found by:** independent tester (a model), of the gripper fixes. No release had it.
- **Symptom:** an empty gripper with a width sensor reopens smoothly, and the other one is refused for 2.3 s. The wait also continues into the next attempt.
- **Cause:** [the rule for two grippers](../bugs/0.4.0/bug_slow_grip_lets_second_gripper_close.md) distrusts a width for the whole of an opening, because a soft item expands unseen. A smooth opening lasts seconds.
- **Attempt, undone:** distrust it only for the sensor's latency + 100 ms after the width was last above the command. The wait fell to 0.4 s, but
  [one permit could move two items](../bugs/0.4.0/bug_relaxed_soft_grip_lets_second_gripper_close.md), which is worse.
- **Not tried:** end the wait near the width from which the closing started. An item can be that wide, so this does not prove the fingers empty.
  Or compare the width with the command of `latency` + 100 ms earlier, which would remove only the slow end of the opening.
- **Test:** `TwoGripperKnownIssueTest.SlowOpeningOfAnEmptyGripperBlocksTheOther`.

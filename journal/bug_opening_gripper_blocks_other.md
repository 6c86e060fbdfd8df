# An opening gripper blocked the other one for seconds

- **Found by:** independent tester (a model), of the gripper fixes. No release had it.
- **Symptom:** an empty gripper with a width sensor reopened smoothly, and the other one was refused for 2.3 s.
- **Cause:** [the rule for two grippers](bug_slow_grip_lets_second_gripper_close.md) distrusted a width for the whole of an opening, because a soft item expands unseen. A smooth opening lasts seconds.
- **Fix:** it does so only for the sensor's latency + 100 ms after the width was last above the command. That is longer than the rule for a release waits.
- **Test:** `TwoGripperTest.SlowOpeningOfAnEmptyGripperDoesNotBlockTheOther`. With real processes the wait fell from 2.3 to 0.4 s.
- **Cost:** the other gripper can start while a very soft item is still being released.

# A relaxed grip on a soft item let a second gripper take another item

- **Found by:** independent tester (a model), of the gripper fixes. No release had it.
- **Symptom:** a gripper with a width sensor squeezed a soft item, and opened to a width at which it still held it. The other gripper closed meanwhile, and one permit moved two items.
- **Cause:** [the shorter wait behind an opening gripper](../../open/bug_opening_gripper_blocks_other.md). During an opening, a lagging width is below the command even if the fingers hold an item.
  After `latency` + 100 ms of that, the gripper counted as empty.
- **Fix:** that change is undone. A width that was above the command shows the fingers empty only `latency` + 100 ms after their opening has ended. Only the rule for two grippers reads this state.
- **Tests:** the case of this name, `TwoGripperTest.RelaxedGripOnASoftItemBlocksTheOtherGripper`, and `GradualTwoGripperFuzzTest.OnlyOneGripperHoldsASoftItemOfAPermit`, which fails at seed 8 without the fix.
- **Cost:** the other gripper waits for the whole opening again. In the tester's script it starts 2.4 s after the first one's last closing, in place of 0.4 s.
  In picks that alternate between two grippers with width sensors, the grip came 1.8 to 2.6 s after the permit, against 0.7 to 0.8 s with holding signals.

The tester also suspected that a gripper which loses its item and stays closed blocks the other one. It does, until its command opens by over 2%, and that stays:
a lost contact [can be a sensor's dropout](bug_slow_grip_lets_second_gripper_close.md). `TwoGripperTest.GripperThatLostItsItemBlocksTheOtherUntilItOpens` shows it.

# An unused gripper took the permit

- **Found by:** independent tester (a model), of the recent fixes.
- **Symptom:** the first gripper planned 6 mm and the second a whole grasp. The second was refused with `other_gripper`.
- **Cause:** [the rule for two grippers](bug_second_gripper_moves_second_item.md) kept its earlier selection whenever that gripper planned over 2%, even if nothing had closed.
- **Fix:** [the longest planned stroke is selected](bug_two_grippers_take_wide_items.md) in each tick, until one is under way.
- **Tests:** `GripperSelectionTest.LongestClosingGetsThePermitInEitherJointOrder`, and the case of this name.
- **Cost:** none. Without a sensor, a closing by over 2% that runs before the chunks plan the other grasp still counts as the grasp.

# A model's noise kept the permit with an empty gripper

- **Found by:** independent tester (a model), of the recent fixes.
- **Symptom:** a gripper was parked on nothing, with 0.1 mm of noise and a false holding signal. The other one could never close.
- **Cause:** [the rule for two grippers](bug_second_gripper_moves_second_item.md) waited for the sensor after every decrease of the command, however small.
- **Fix:** it waits only after [a stroke of over 2%](bug_two_grippers_take_wide_items.md).
- **Tests:** `TwoSignalTest.NoiseOfAnEmptyGripperDoesNotBlockTheOther`, and the case of this name.
- **Cost:** none. Flutter above 2% can grip an item, so it still delays the other gripper.

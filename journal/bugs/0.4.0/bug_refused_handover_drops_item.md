# A refused handover dropped the item

- **Found by:** independent tester (a model), clients.
- **Symptom:** the receiving gripper was refused, and the holder opened in mid-air.
- **Cause:** [the holder waited](bug_second_gripper_moves_second_item.md) only while the other gripper's current target was 10% below its command.
  A policy continues the committed motion, so each chunk starts at that command, and is replaced before its target gets so far. The unit test's chunks did not.
- **Fix:** the holder waits while any waypoint of the chunk is 10% below the narrowest command that the other gripper may reach.
- **Not chosen:** a threshold of 2%. A model that plans a few millimetres for [its unused gripper](bug_idle_gripper_takes_permit.md) could then never place an item.
- **Tests:** `TwoGripperTest.RefusedHandoverKeepsTheItemBeforeTheClosingIsDue`, and the case of this name.
- **Cost:** a policy that closes its empty gripper while it places the item looks the same, and keeps the item until it reopens that gripper or the outcome is reported.

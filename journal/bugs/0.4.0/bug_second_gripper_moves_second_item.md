# Two grippers moved two items under one permit

**Found by** an independent tester (a model), SDK, from a documented limit (known bug 1.12). The case is `tests/cases/sdk/second_gripper_moves_second_item.py`.

**Symptom.** The left gripper carried a 60 mm item, the right one then took a 20 mm item, and the arm carried both.

**Cause.** The gate presumed that all grippers hold one item. A handover gives the same commands and measurements.

**Fix.** A permit lets one gripper grasp at a time: the one with the longest planned closing, until it has released or is known to be empty.
The others get the rule `other_gripper`. A refused handover would drop the item, so the holder does not open while the chunk closes
another gripper. With `grippers_share_item` the integrator states what no sensor shows, and gets the earlier rules.

**Not chosen** (reasoned about, not built). Refusing the second gripper only after the item has moved still lets two simultaneous closings take
two items. Comparing widths passes two items of one size, and refuses a bottle that is held by its neck and its body.

**Tests.** `TwoGripperTest.*`. `TwoGripperFuzzTest` runs with both values of the option, and the tests of the handover and of the ALOHA example set it.

**Cost.** A robot that hands items over, or lifts one with two grippers, must set the option. Without it the handover waits, and the lift uses one gripper.

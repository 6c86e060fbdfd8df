# Two short strokes took two items under one permit

- **Found by:** independent tester (a model), of the recent fixes.
- **Symptom:** two grippers with width sensors each closed by 7 mm on an item, and the arm carried both.
- **Cause:** under [the rule for two grippers](bug_second_gripper_moves_second_item.md), a gripper with a sensor used the permit only after a contact or 10% of travel.
  The selection moved on before the sensor could show the contact.
- **Fix:** a stroke is a closing by over 2%, the least that grips. A gripper uses the permit from its stroke until its sensor has had time to respond,
  and while it can hold an item. Otherwise the longest planned stroke is selected, measured from its start, unless the selected one is under way.
- **Tests:** `GripperSelectionTest.OnlyOneOfTwoShortStrokesRuns`, and the case of this name.
- **Cost:** after an empty stroke of 2 to 10%, the other gripper waits for the sensor's latency + 100 ms.

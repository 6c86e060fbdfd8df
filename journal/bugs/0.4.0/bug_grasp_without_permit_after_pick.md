# After its first pick, a gripper with a sensor grasped without a permit

- **Found by:** independent tester (a model), sdk.
- **Symptom:** after a confirmed cancellation, the command went from 63 to 0 mm on a 67 mm item that had spread the fingers.
- **Cause:** `GripMonitor` stayed in its grasp mode for good. Any later contact started a grasp, and a held item may be tightened in every state.
- **Fix:** a contact starts a grasp only during a permitted closing: from its chunk until the permit has ended, no grasp is open, the sensor has
  caught up, and 100 ms have passed. Leaving the mode itself was rejected, because it also keeps the command on an item that the sensor cannot show.
- **The first fix was incomplete:** `TwoGripperFuzzTest` then showed, in seeds 27, 669, 216, 1042, 1067 and 1271, that a restart made a grasp of the same contact,
  from the record of an empty closing. A restored grasp now tightens only if its attempt is open, the record shows an item, the fingers are no
  wider than that, and no signal denies it.
- **Cost:** otherwise a restored grip keeps its recorded command, and cannot tighten before the next permit.
- **Tests:** `SensorEvidenceTest.ContactAfter*`, which failed before the fix, and `TwoGripperFuzzTest`.
- **Case:** `tests/cases/sdk/grasp_without_permit_after_pick.py`.

# A slow grip let a second gripper take another item

- **Found by:** independent tester (a model), of the recent fixes. The extended `TwoGripperFuzzTest` then found the other forms.
- **Symptom:** a gripper with a holding signal gripped in the slow last 2% of its stroke. The other one closed before the signal arrived, and the arm carried two items.
- **Cause:** [the rule for two grippers](bug_two_grippers_take_wide_items.md) waited for the sensor only after each 2% of travel, in order to [ignore noise](bug_empty_gripper_keeps_permit.md).
  But any travel can be the part that grips.
- **Fix:** strokes only select a gripper. The others stop closing, which ends their noise, and the selected one waits until they are at rest and known to be empty:
  no closing of any length within the sensor's response time, no contact, and no width above the command.

The first version of the fix covered only that, and the fuzz test then showed the last two of these forms:

| Other form | Rule |
|---|---|
| A sensor's dropout looked like a release | A contact counts until the command has opened by 2% |
| An item entered fingers that had closed on nothing, and they tightened on it while the other gripper held one | An empty gripper that is excluded loses its right to start a grasp |
| After a restart with a constant width of 0, a partial opening ended the grasp | Without a sensor, a gripper uses the permit until it is within 2% of its widest command under that permit |

- **Tests:** the case of this name, `TwoSignalTest.SignalDropoutDoesNotPassThePermitOn`, and a check for two held items in `TwoGripperFuzzTest` and in the new
  `GradualTwoGripperFuzzTest`, whose policy closes slowly and with noise. Without the fix they fail at seeds 14 and 54.
- **Cost:** if a gripper with a sensor has just closed, if only by noise or on the approach, the other one waits for its latency + 100 ms, counted from the first chunk that plans the grasp.
  A gripper whose sensor shows a contact blocks the other, whatever it touches.

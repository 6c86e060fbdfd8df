# Fingers closed for a tick or two without a permit

- **Found by:** independent tester (a model), sdk, as a lead without a script.
- **Causes:** three were reproduced in unit tests. Which of them the tester saw is unknown.
  1. A step that was longer than the previous one passed the closing limit, and the grasp's narrowest command followed it.
  2. A reset or a boot took over a measured closing velocity, and braked from it.
  3. After a loop stall, a closing went on braking if its outcome had been reported.
- **Fix:** a gripper that can stop at its limit does so within the step. A reset takes no closing velocity. A stall counts as braking time in every state without a valid permit.
- **Cost:** none known.
- **Tests:** `UnequalStepTest.GripperDoesNotPassItsClosingLimit`, `GripEvidenceTest.MeasuredVelocityStartsNoClosing` and
  `GripEvidenceTest.ClosingDoesNotResume*`, which failed before the fix.

# The simulated fingers crossed the width of an item after their permit

- **Found by:** fuzzer seed 400075175.
- **Symptom:** P3, "closed its gripper without a permit", in the next task.
- **Cause:** the simulator, as traced in 1cf4112. The permit's expiry stopped the command within nanometres of the item's width. The simulated servo
  approached it exponentially, and crossed that width over 350 ms later.
- **Fix:** the servo reaches a command that is within 1 um. The check is unchanged.
- **Cost:** none in the product.
- **Tests:** `WorkCellTest.FingersReachAStoppedCommandWithinAFewTimeConstants`, which failed before the fix.

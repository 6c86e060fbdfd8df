# A refused handover back to the first gripper dropped the item

- **Found by:** independent tester (a model), of the gripper fixes.
- **Symptom:** with `grippers_share_item`, a handover spent the permit. The handover back was refused, and the holder opened, unless the arm had moved in between.
- **Cause:** [the holder waited](bug_late_handover_drops_item.md) only if the arm had moved since its own closing.
- **Fix:** it also waits once any gripper has released a moved item under this permit.
- **Test:** the case of this name.
- **Cost:** the arm keeps the item until the outcome is reported.

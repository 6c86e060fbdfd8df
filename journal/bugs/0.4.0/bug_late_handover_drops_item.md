# A handover after the permit's expiry dropped the item

- **Found by:** independent tester (a model), clients.
- **Symptom:** with `grippers_share_item`, the receiving gripper was refused with `permit_expired`, and the holder opened.
- **Cause:** [the holder waited](bug_refused_handover_drops_item.md) only without that option, and only under a valid or an expired permit.
- **Fix:** it waits whichever rule refuses the other gripper between the permit and the outcome. A gripper that has already closed on the item refuses nothing, so that handover completes.
- **Tests:** `SharedItemTest.Handover*`, and the case of this name.
- **Cost:** the arm keeps the item until the outcome is reported. Set `permit_duration_s` so that it covers the handover.

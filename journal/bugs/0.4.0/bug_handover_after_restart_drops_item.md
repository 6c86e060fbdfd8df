# A handover after a restart dropped the item

- **Found by:** independent tester (a model), clients.
- **Symptom:** in `kInterrupted`, the receiving gripper was refused, and the holder opened.
- **Cause and fix:** [as after the permit's expiry](bug_late_handover_drops_item.md). A restored item counts as moved, because the journal does not record that.
- **Tests:** `SharedItemTest.HandoverWithoutAValidPermitKeepsTheItemUntilTheOutcome`, and the case of this name.
- **Cost:** the arm keeps the item until the attempt is settled.

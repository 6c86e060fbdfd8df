# A reset closed fingers that an operator had opened

- **Found by:** independent tester (a model), arm.
- **Symptom:** after a narrow approach, empty fingers at 80 mm got a command of 0. 0.3.0 fails too.
- **Cause:** a forced opening required an item 10% narrower than the width at the permit.
- **Fix:** the item is compared with the present width, if that is wider.
- **Cost:** an item that spreads the fingers by 10%, and to their width at the permit, loses its force in a reset.
- **Tests:** `NarrowApproachTest`, which failed before the fix.
- **Case:** `tests/cases/sdk/reset_closes_manually_opened_gripper.py`.

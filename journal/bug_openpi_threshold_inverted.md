# A threshold without a scale opened the gripper where the manual said that it closes

- **Found by:** independent tester (a model), policy.
- **Symptom:** with only `threshold = 0.5`, an action of 1 opened the gripper.
- **Cause:** the direction is the sign of the scale, whose default is 1. The manual's example has a negative one.
- **Fix:** without `scale` and `action_scale`, the gripper closes above the threshold. If that threshold lies within the
  gripper's range, the actions may be widths, and the file is refused as ambiguous. An explicit scale keeps its meaning.
- **Rejected:** always closing above it, which would silently invert working files of models whose 1 means open.
- **Tests:** `AdapterSettingsTest.ThresholdWithoutAScaleClosesUnlessItMayBeAWidth`, and the case
  `tests/cases/policy/openpi_threshold_inverted.py`.
- **Cost:** a file that relied on the undocumented default needs `action_scale = 1` before the upgrade.

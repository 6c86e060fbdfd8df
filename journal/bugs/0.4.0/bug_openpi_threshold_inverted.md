# A threshold without a scale opened the gripper where the manual said that it closes

- **Found by:** independent tester (a model), policy.
- **Symptom:** with only `threshold = 0.5`, an action of 1 opened the gripper.
- **Cause:** the direction is the sign of the scale, whose default is 1. The manual's example has a negative one.
- **Fix:** a threshold without `scale` or `action_scale` is refused, since the manual and the release disagree on its direction.
- **Failed attempt:** [closing above it by default](bug_upgrade_reverses_openpi_gripper.md).
- **Tests:** `AdapterSettingsTest.ThresholdNeedsAScaleForItsDirection`, and the case
  `tests/cases/policy/openpi_threshold_inverted.py`, which accepts that refusal.
- **Cost:** such a file needs `action_scale` before the upgrade.

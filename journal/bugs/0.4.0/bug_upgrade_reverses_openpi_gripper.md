# An upgrade reversed the gripper of a working openpi configuration

- **Found by:** independent tester (a model), fixes. No release had this bug.
- **Symptom:** with only `threshold = 0.5` and a model whose 1 means open, the gripper closed after the upgrade, without a message.
- **Cause:** the first [fix of the threshold's direction](bug_openpi_threshold_inverted.md) changed the default.
- **Fix:** the file is refused, with both remedies in the message.
- **Tests:** `AdapterSettingsTest.ThresholdNeedsAScaleForItsDirection`, and the case of this name.
- **Cost:** one more key in such a file.

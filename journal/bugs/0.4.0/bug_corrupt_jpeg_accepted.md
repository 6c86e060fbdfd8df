# A corrupt JPEG frame reached the policy

- **Found by:** independent tester (a model), policy.
- **Symptom:** a truncated frame, followed by the rest of an older one, gave chunks for wrong pixels.
- **Cause:** every `JWRN_EXTRANEOUS_DATA` warning counted as padding, but it is also the only sign of corrupt data
  that fills the image early.
- **Fix:** runs of one byte value before markers must account for all skipped bytes. libjpeg's count accumulates
  over restart intervals, so the runs are summed too.
- **Tests:** `JpegDecoderTest.RefusesSurplusScanData` and `AcceptsOnlyConstantPaddingBeforeRestartMarkers` failed
  without the fix. The case is `tests/cases/policy/corrupt_jpeg_accepted.py`.
- **Cost:** frames of a camera that pads between markers with varying bytes are refused.
- **Limit:** JPEG has no checksum. Damage that decodes to the right length, within the up to 8 bytes of libjpeg's
  bit buffer, is not detected.

# A truncated JPEG frame in a zeroed buffer reached the policy

- **Found by:** independent tester (a model), clients.
- **Symptom:** a truncated frame, followed by zeros and an end marker, gave chunks for wrong pixels.
- **Cause:** libjpeg decodes the zeros as the missing blocks and skips the rest. The
  [earlier fix](bug_corrupt_jpeg_accepted.md) checked only that the skipped bytes are constant.
- **Fix:** a frame is refused if libjpeg consumed more than 32 bytes of the run whose rest it skipped, unless the
  Huffman tables may encode a smooth area as that run. With the standard tables, zeros decode to blocks whose 63 AC
  coefficients are all -1.
- **Rejected:** refusing every partly decoded run. With optimized tables, an intact uniform frame is all zero bytes.
- **Tests:** `JpegDecoderTest.RefusesPaddingThatIsDecodedAsPixels` failed without the fix.
  `AcceptsUniformImageWithPadding` covers intact frames. The case is `tests/cases/policy/zero_filled_jpeg_accepted.py`.
- **Cost:** one more pass over the padding. Frames without padding are not examined. A synthetic frame whose last
  blocks encode to its own padding byte is the same file as a truncated one, and is refused too.
- **Limit:** not detected are a loss that 32 bytes of padding replace, files of several scans, and optimized tables
  with nonzero padding or with the end of block as every component's first code.

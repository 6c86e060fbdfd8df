# An arm kept its item and its task for good

- **Found by:** fuzzer seeds 400146228, 400177046, 400210298 and 830009208.
- **Symptom:** the arm stayed at the bin, with a closing refused by `item_released`. The first guess, a fault of the gate, was wrong.
- **Causes:** two errors of the committed motion, traced in 1cf4112. Its knots were only at the chunk's waypoints, so one cubic stretched a brief correction by the
  limiter; the next chunk started off the arm's path, and needed the same correction. It also predicted a closing under a spent permit, so each chunk started in a refused closing.
- **Fix:** up to four more knots where the cubic misses a simulated tick, and no predicted closing in `kPermitSpent`.
- **Result:** on 201 seeds of each of the four scenarios, release 0.3.0 reported an unplaced item or that refusal in 73, 72, 125 and at least 128.
  With the fix, none does.
- **Cost:** a request has up to four more knots while the limiter alters the chunk.
- **Tests:** `ChunkTest.CommittedMotionDoesNotStretchACorrection`, `SensorEvidenceTest.CommittedMotionHasNoClosingUnderASpentPermit` and
  `arm_stalls_at_the_bin_400146228.toml`, which failed before the fix.

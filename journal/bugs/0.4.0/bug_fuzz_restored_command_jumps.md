# A restart closed open fingers by up to 7 mm in one tick, without `kInterrupted`

- **Found by:** fuzzer seeds 400060003, 400232481 and 830019849.
- **Symptom:** `position_jump_ratio` was 1.17 to 2.24.
- **Cause:** in all three, a restart restored the record of a closing's first ticks, whose "item width" was a lagging measurement of 80 to 83 mm. The program settled the
  attempt at once, so the same grip was journaled without its attempt, before the sensor had shown that the fingers were empty. A later boot, or a clone, found that record with
  the fingers open, and took them to hold an item of that width.
- **Fix:** `kUnknown` waits for the sensor [as `kFailed` does](bug_failed_while_tightening.md), so the attempt stays in the journal until its contact is known.
- **Rejected:** excusing such commands in the simulator, as 1cf4112 did. Also, never restoring an unconfirmed contact after the outcome, which would drop the item of a
  program that reports and shuts down during a grasp.
- **Remains:** the restart still restores that command, now with `kInterrupted`: see [bug_failed_journal_repeats_closing.md](bug_failed_journal_repeats_closing.md).
  The three seeds pass, but their histories differ earlier, and 300 other seeds of each scenario passed before the fix too. Only the unit test shows it.
- **Cost:** `kUnknown` can be later by the latency of the sensor and 100 ms.
- **Tests:** `SensorEvidenceTest.AttemptStaysInTheJournalUntilItsContactIsKnown`, which failed before the fix.

# Picks of a generation over a year ahead ran again

- **Found by:** an independent tester (a model), record.
- **Symptom:** a restore under a clock 400 days ahead, and then another without the records: the arm counted as reported, and 3 items moved twice.
- **Cause:** a robot may raise the generation by at most a year, so that a stolen key cannot use up the numbers. Beyond that its boot count was
  ignored, and so were its outcomes, which were of no earlier generation.
- **Fix:** during a hold such a robot is refused, so it stays listed as `no_report`. The refusal names the `--generation` for another restore.
- **Tests:** `tests/cases/record/far_future_generation_repeats_picks.py`; `DiscardedHistoryTest.RobotFromAGenerationFarAheadOfTheClockStaysUnreported`, which failed without the fix.
- **Cost:** that arm has no cloud control during the hold. If the operator accepts it as unreported, those picks are not saved again.

# A restart closed empty fingers from an old record

- **Found by:** independent tester (a model), sdk, as a lead without a script. For an old copy of the journal, it was a documented limit.
- **Causes:** reopened fingers had to be within 1% of their widest measurement, which is less than a declared sensor's error. A false holding signal was ignored.
  By reading, the open width could also be that of an earlier attempt.
- **Fix:** the comparison allows twice the resolution, each permit takes a new open width, and fingers that are wider than the item and whose signal is false are not closed.
- **See also:** [bug_failed_journal_repeats_closing.md](bug_failed_journal_repeats_closing.md), for grippers without a signal and for what remains.
- **Cost:** none known.
- **Tests:** `SensorEvidenceTest.RestartDoesNotCloseFingers*` and `OldRecordTest.RestartDoesNotClose*`, which failed before the fix.

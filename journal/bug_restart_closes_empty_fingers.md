# A restart closed empty fingers from an old record

- **Found by:** independent tester (a model), sdk, as a lead without a script. For an old copy of the journal, it was a documented limit.
- **Causes:** reopened fingers had to be within 1% of their widest measurement, which is less than a declared sensor's error. A false holding signal was ignored.
  By reading, the open width could also be that of an earlier attempt.
- **Fix:** the comparison allows twice the resolution, each permit takes a new open width, and fingers that are wider than the item and whose signal is false are not closed.
- **Still open:** an old record of an open attempt closes fingers that are not back at their open width, unless a signal denies the item. The state is then `kInterrupted`.
  The same record and width result from an item that is still held, as in `GripTest.RestartClosesWiderFingersOnlyDuringTheAttempt`, so no rule on them is right in both cases.
  Only the ledger could tell that the journal is old, and the first command cannot wait for it. Likewise, without a journal a held item measures the same as half-open fingers.
- **Cost:** none known.
- **Tests:** `SensorEvidenceTest.RestartDoesNotCloseFingers*` and `SignalEvidenceTest`, which failed before the fix.

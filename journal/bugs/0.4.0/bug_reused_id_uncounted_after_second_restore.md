# A second restore left the resolved pick of a reused id uncounted

- **Found by:** independent tester (a model), record, in 2 runs of a history fuzzer.
- **Symptom:** the old task with the id got `picked_after_close`, and the new task was neither counted nor accepted again.
- **Cause:** the attempt of a `ledger_restored` doubt identifies no task, so its recorded resolution could be that of either.
- **Fix:** such a record also holds the hour up to which its history had purged. If the old task closed before that hour and before the
  resolved task's submission, the purge is repeated.
- **Test:** `PurgedOutcomeTest.ResolvedDoubtOfAReusedIdSurvivesASecondRestore`. The test of the alarm now removes that hour from its record.
- **Cost:** 4 bytes in a record that has no robot id.

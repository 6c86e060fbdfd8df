# A resolution hid a second pick, and an alarm hid a reused id

- **Found by:** the fuzzer, with the retention stage forced on for every seed.
- **Symptom:** an operator resolved a `ledger_restored` doubt as `picked`, and robots then reported two picks of the id. One was counted, without an alarm.
  In another run, a reused id passed as a duplicate after a reinstatement, because the reinstated history held the purged task with an alarm.
- **Cause:** the test for a second pick required the task's robot, which such a resolution lacks. A task with an alarm never counted as possibly purged, although another history can lack that alarm.
- **Fix:** the first report confirms the resolution. A further one counts if a recorded purge had passed either, and otherwise raises `picked_twice`. The id of an old task with an alarm gets 409 after a recovery.
- **Tests:** `StartedTaskInBackupTest.ResolutionCountsOnlyOnePickOfAReusedId` and `SecondPickOfAResolvedTaskRaisesAnAlarm`; `PurgedOutcomeTest.IdThatAnotherHistoryHasPurgedIsRefusedDespiteAnAlarm`.
- **Cost:** a true duplicate of such an old task gets 409 instead of 200.

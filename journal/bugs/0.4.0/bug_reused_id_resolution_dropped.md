# A restore dropped the resolution of a reused id

- **Found by:** an independent tester (a model), leads.
- **Symptom:** 1 pick for 2 moved items, with no alarm.
- **Cause:** a recorded resolution was matched by its id alone, and dropped if that task was closed.
- **Fix:** that of [bug_restore_after_id_reuse.md](bug_restore_after_id_reuse.md). The attempt of a `ledger_restored` doubt is later than
  those of both tasks and identifies neither, so its resolution raises `picked_after_close` instead.
- **Tests:** `tests/cases/leads/reused_id_resolution_dropped.py`; `RetentionTest.ResolutionOfAReusedIdIsRepeatedOnce` and
  `ResolutionThatMayBeOfAReusedIdRaisesAnAlarm`, which failed without the fix.
- **Cost:** ledger version 4. A backup of version 3 starts its generation under the old rule.

# An archive after a restore removed recent picks from the feed

- **Found by:** independent tester (a model), ledger.
- **Symptom:** `after=0` omitted 3 of 6 picks that were seconds old, and a current cursor got 400.
- **Cause:** arms report in turn, so an expired pick can follow recent ones. Its purge moved the start of the feed past them.
- **Fix:** a task that expires because an erased history had purged it leaves its pick in the feed, and moves nothing.
- **Rejected:** erasing the pick alone. A consumer that has not read it would skip it unnoticed.
- **Tests:** the case of this name; `PurgedOutcomeTest.RepeatedPurgeKeepsTheUnexpiredPicksThatWereReportedEarlier`.
- **Cost:** those picks are never deleted: at most 25,000 for each arm and restore.

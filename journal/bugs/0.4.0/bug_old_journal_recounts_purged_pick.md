# An old journal put a purged pick in doubt

- **Found by:** independent tester (a model), record.
- **Symptom:** 5 picks for 4 items. One run of the tester's history fuzzer also counted 81 for 80: its log shows a purged task in doubt again.
  That run was not repeated.
- **Cause:** an open attempt has no feed position, and an ordinary pick leaves no tombstone, so the attempt was taken for an erased one.
- **Fix:** the journal records the ledger's position at each request for a permit, and reports it after a restart. If a purge has passed that
  position in this history, the ledger has held the attempt. For earlier SDKs, a task that is purged after a recovery leaves a tombstone if its
  attempt precedes the recovery.
- **Tests:** the case of this name, `PurgedOutcomeTest.OldJournal*`, `OutcomeJournalTest.OutcomeCarriesItsAssignmentPositionOnlyAfterARestart`.
- **Cost:** up to 15 bytes in each coverage record. A recovery adds at most one tombstone for each task that it holds.
- **What remains:** an old journal that is damaged or of an earlier SDK, with a purge before the restore. Its report equals that of an erased attempt.

# A saved doubt got a purged pick counted again

- **Found by:** the fuzzer, seed 9343 with the retention stage forced on.
- **Symptom:** a cloned arm reported an unknown outcome for a task that was already picked. After its purge and a reinstatement, the task returned in doubt, and was counted again.
- **Cause:** the journal retained that outcome without any position, so the ledger took it for an erased attempt.
- **Fix:** a saved doubt keeps the position of its acknowledgement, as [an open attempt](bug_old_journal_recounts_purged_pick.md) keeps that of its request.
- **Failed attempt:** giving such a position to the open attempt of a damaged journal. This journal was intact.
- **Test:** `OutcomeJournalTest.SavedDoubtTakesThePositionOfItsAcknowledgement`.
- **Cost:** up to 15 bytes for each saved doubt.
- **What remains:** the doubt still returns if the purge has passed the pick, but not that position.

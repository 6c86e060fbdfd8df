# Open: a journal of the 0.1.0 SDK repeats picks in the feed

- **Found by:** independent tester (a model), record.
- **Symptom:** an arm with that SDK picked 5 tasks after the backup, and restarted after the restore. A cursor that had passed them got all 5 again. No item moved twice.
- **Cause:** that journal stores no feed position, so the report equals that of a pick which the lost ledger never saved.
- **Rejected on paper, not built:** status 400 for a cursor that may have passed such a pick. The ledger cannot limit it to these journals once
  the arm runs a later SDK, so any pick in flight on an arm without a complete report would send every consumer back to `0`.
- **Test:** the case of this name, which is expected to fail.

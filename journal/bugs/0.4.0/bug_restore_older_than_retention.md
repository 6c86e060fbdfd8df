# The restore of an old backup confused the tasks of a reused id

- **Found by:** independent tester (a model), operator.
- **Symptom:** 6 picks were counted for 9 items, and three tasks that never ran were answered as `picked`.
- **Cause:** a reported pick was dated at its report, so it never counted as possibly purged.
- **Fix:** brains record the newest purged feed position of each generation. A reported pick up to it has expired: a later pick of the id
  counts separately, and a submission gets 409 until the next archive.
- **Tests:** the case of this name; `RetentionTest.TasksThatWerePurgedAfterTheBackupAreNotTakenForLaterOnes`, which failed without the fix.
- **Cost:** one record file for each generation. The repeated purge moves the start of the feed, so a stored cursor can get 400.
- **What remains:** it needs the records.

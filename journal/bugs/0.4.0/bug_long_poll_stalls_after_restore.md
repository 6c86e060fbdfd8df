# A long poll waited before the end of the feed

- **Found by:** independent tester (a model), record.
- **Symptom:** after a restore, a long poll returned a saved pick 3 s late.
- **Cause:** the leader held each empty page, also one that only omitted picks which the consumer had read before the restore. The first
  waiting request's cursor set the wake-up position of all, although it can be of another history.
- **Fix:** a page with `has_more` is answered at once. Requests wake when the feed's end moves, or when the reports are complete.
- **Tests:** `tests/cases/record/long_poll_stalls_after_restore.py`; `DiscardedHistoryTest.LongPollDoesNotWaitBeforeTheEndOfTheFeed` and
  `WaitingCursorOfADiscardedGenerationDelaysNoLongPoll`, which failed without the fix.
- **Cost:** none.

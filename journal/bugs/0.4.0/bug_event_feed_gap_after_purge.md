# The event feed had a gap after a purge

- **Found by:** an independent tester (a model), record.
- **Symptom:** `after=0` returned 900 events of purged tasks, and then skipped three picks.
- **Cause:** one purge deletes at most 4,000 events, and a reader started at the last deleted one.
- **Fix:** a reader skips the remaining events before the newest purged pick, by an exponential search. Later purges delete them.
- **Tests:** `tests/cases/record/event_feed_gap_after_purge.py`; `RetentionTest.EventFeedStartsAfterThePurgedPickWhileEarlierEventsRemain`, which failed without the fix.
- **Cost:** one more lookup for each read on a site that has purged a pick.

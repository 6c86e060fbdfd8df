# The restore of a newer backup repeated picks in the feed

- **Found by:** an independent tester (a model), operator.
- **Symptom:** a consumer had read 3 picks in a discarded generation, and got them again while their arm was off.
- **Cause:** only the arm knows their positions in that generation. After the resume the feed answered as if it knew all, and ignored later reports.
- **Fix:** a report adds its positions at any time. Until then such a cursor gets 400 at that arm's picks, with the remedy. Skipping them is no
  option: the discarded generation may never have had them.
- **Tests:** `tests/cases/operator/newer_backup_repeats_feed_entries.py`; `DiscardedHistoryTest.CursorIsRefusedUntilTheRobotShowsWhichPicksItHasPassed`, which failed without the fix.
- **Cost:** ledger version 4. The consumer stops until the arm reports, or reads again from `after=0`, also if it had read none of those picks.

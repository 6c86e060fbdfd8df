# After a restore, the feed repeats a pick

- **Symptom:** the backup held a task as started. It was picked and consumed, the site was restored while the arm was off, and the operator resolved the
  task as picked. The stored cursor got it again, and the SQLite example stored it twice. A journal of the 0.1.0 SDK had the same effect on its 5 picks.
- **Cause:** a cursor skipped a pick only by its old position, which only the robot's journal or a resolution's record knows.
- **Fix:** a cursor also holds 48 bits of a hash of its own pick's task, and omits that pick. Any other pick that has no known position in an erased
  generation that the cursor has read is marked `possible_repeat`. The example skips a task that it has stored. The followers of the CLI and the Python
  client remember their last million picks in 8 bytes each, and skip a marked one among them.
- **Tests:** `FeedRepeatTest`, and the cases `restore_repeats_pick_in_feed` and `first_sdk_journal_repeats_picks_in_feed`. The simulated consumer skips only
  marked picks, and the checker reports any physical pick that it gets twice.

| Option | Verdict |
|---|---|
| Status 400 for a cursor that may have passed a pick | Not built. Every recovery with one silent arm would stop every consumer |
| Skip a pick if the cursor has passed as many unknown positions as there are doubts | Not built. A task can have been in doubt in the lost history too, while its arm went on. The pick would be lost |
| A running sum of all task hashes in the cursor | Not built. It identifies the pick only if exactly one position is unknown, and a silent arm usually has many |
| A new part in the cursor's syntax | Not built. A forwarding brain of 0.4.0 would answer 400. The hash is written as a position of generation 4095 instead |

Picks from before ledger version 5 keep their cursors.

**Not marked:** a task that runs again because its robot was accepted as unreported. That is a second physical pick, with its own attempt.

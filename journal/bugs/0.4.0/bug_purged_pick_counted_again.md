# A purged pick was counted again

- **Found by:** an independent tester (a model), record.
- **Symptom:** arms that had shut down before the acknowledgement returned after a restore and a purge: 6 picks for 3 items.
- **Cause:** a purged pick was recognized only by its feed position, which a robot learns from the acknowledgement.
- **Fix:** a purge leaves a tombstone, the id and the newest attempt, if a journal can hold an outcome without a position: the robot has had no
  permit since the pick, or an attempt ended other than by a reported pick or failed grasp. Reports up to that attempt are ignored.
- **Tests:** `tests/cases/record/purged_pick_counted_again.py`; `RetentionTest.PurgedPickWithoutAnAcknowledgementIsNotCountedAgain`, which failed without the fix.
- **Cost:** ledger version 4. Tombstones are never deleted. An ordinary task leaves none (`OrdinaryTaskLeavesNoRecord`).

## Rejected, from reasoning

- Ignoring every attempt up to `max_purged_attempt`. An erased pick can have such an attempt too, and would run again.
- Keeping those tasks whole. An arm that never returns would keep them for ever, with their payloads.

## What remains

Tasks that 0.3.0 purged have no tombstone. A journal from an old disk image needed [another fix](bug_old_journal_recounts_purged_pick.md).

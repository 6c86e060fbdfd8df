# A consumer that reads again skips purged picks

- **Symptom:** seed 20039653, P3. After a reinstatement, the consumer's cursor got 400, because an accepted robot had no complete report. The error said
  to read again from `after=0`. A purge committed before that read was served, and the consumer never got four picks, nor a second error.
- **Cause:** `after=0` is the only cursor that skips purged picks. Both errors for a cursor that the ledger cannot locate named it. The error for a
  cursor of 0.1.0 needs no race, since it precedes the check for purged picks. The consumer and the checker were right.
- **Fix:** both errors name `after=0-0`, from one constant. Without a purged pick it reads what `0` reads. Otherwise it gets the error that names
  the last purged sequence and the archive. No stored state or rule of a ledger version changes.
- **Tests:** `FeedCursorTest.RereadInstructionNamesACursorThatSkipsNoPurgedPick`, and the scenario `reread_skips_purged_picks_20039653`. The simulated
  consumer takes the cursor from the error.
- **Cost:** on a site that has purged, a consumer that had read every purged pick gets the second error too. The simulated consumer stops there,
  as it does when a purge overtakes it, so such a run checks only the final feed from then on.

| Option | Verdict |
|---|---|
| Excuse the consumer in the checker | Not built. It had followed the error's instruction, and lost picks without notice |
| Name the cursor of the feed's current start | Not built. It saves the second error, but the ledger does not format whole cursors, and it would skip earlier purges for a cursor of 0.1.0 |

On seeds 1 to 150 of that scenario, 48 violated P3 before the fix, 8 of them first in the event feed. None does after it.

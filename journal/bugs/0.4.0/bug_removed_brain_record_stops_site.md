# A removed brain's record stopped a healthy site

- **Found by:** independent tester (a model), recovery.
- **Symptom:** an isolated brain was force-recovered by mistake, replaced, and reconnected. After the next restart of all brains, the
  members elected no leader. No release has this bug; it came with [the records of histories](bug_return_to_old_history.md).
- **Cause:** only a member of a quorum recorded that a generation was outlasted. The removed brain joined none, so it reported its
  discarded generation to the restarting members.
- **Fix:** a leader's removal notice also covers the generations that were recorded before the replica started.
- **Rejected:** ignoring the records of former members. One of them can hold the only evidence of a real restore.
- **Tests:** `tests/cases/recovery/removed_brain_record_stops_site.py`.
- **Cost:** one more record file. If the members restart before the removed brain has reached their leader, they still wait.

## Open: a cold start before the partition ends

A quorum wins over a forced recovery only while it runs. After a cold start, its disks equal those of a majority that kept working until the
operator stopped it for a correct recovery, which must not win. So it waits if it sees only the records (`mistaken_recovery_blocks_cold_start`),
and it is quarantined, with the tasks that it has confirmed since, if it sees the forced replica (`mistaken_recovery_wins_cold_start`).
The site then awaits `ledger resume`, and `ledger reinstate` brings the stores back.

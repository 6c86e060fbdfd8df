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

# A restore with a reused id removed recent picks from the feed

- **Found by:** independent tester (a model), ledger.
- **Symptom:** 4 of 8 recent picks never appeared.
- **Cause, fix and cost:** those of [the archive](bug_archive_after_restore_drops_recent_picks.md); here a report repeats the purge.
- **Test:** the case of this name.

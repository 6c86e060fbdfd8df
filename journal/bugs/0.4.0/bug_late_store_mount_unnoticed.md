# A volume that was mounted late on `site-N` went unnoticed

- **Found by:** independent tester (a model), ledger.
- **Symptom:** 40 s after the mounts, all replicas still reported an empty disk.
- **Cause:** only a sync or a failure checked the store's directory, and an empty replica has neither.
- **Fix:** the brain's 250 ms poll also checks each open store. If another directory has been at its
  path for 2 s, the brain drains and exits with status 1, as for a replaced data directory.
- **Tests:** `DiskReportsOnlyAnOpenStoreWhoseDirectoryIsReplaced`,
  `tests/cases/ledger/late_store_mount_unnoticed.py`.
- **Cost:** the whole brain restarts, with its other replicas. Two `stat` calls per store and poll.

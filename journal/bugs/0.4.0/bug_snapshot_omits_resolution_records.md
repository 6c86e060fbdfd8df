# A replica that caught up by a snapshot lacked records

- **Found by:** independent tester (a model), leads.
- **Symptom:** three ready replicas held 1, 1 and 0 resolution records. A restore with the last one's lost the pick.
- **Cause:** a record was written only when its command was applied.
- **Fix:** from ledger version 4 the state holds each resolution. A replica writes all its records when it opens and when it installs a
  snapshot, without waiting for a commit. It repeats a failed write every 250 ms.
- **Tests:** `tests/cases/leads/snapshot_omits_resolution_records.py`, `RecordDirectoriesTest`.
- **Cost:** one `open` for each record at each start, off the ledger's thread except for revocations.
- **Not covered:** resolutions from before version 4. A backup after the upgrade holds them.

# `ledger backup verify` accepted a backup with missing tasks

- **Found by:** independent tester (a model), ledger.
- **Symptom:** release 0.3.0 dropped a table file with submissions and cancellations, and a backup of
  that store passed the verification.
- **Cause:** a lost cancellation counts as an open task and in `cancelled_count`, which hides a lost task.
- **Fix:** from ledger version 3 on, the stored and purged events must add up to `event_count`. Earlier
  versions purge nothing, so their failed and cancelled indexes must add up to their counters.
- **Test:** `tests/cases/ledger/verify_accepts_missing_tasks.py`.
- **Cost:** none; a restore does not apply this check.
- **Left:** cancellations that were lost before version 3 can still hide lost tasks after the upgrade,
  because no counter tells how many cancelled tasks were purged.

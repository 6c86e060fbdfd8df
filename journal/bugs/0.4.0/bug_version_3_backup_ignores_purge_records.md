# A restore of a version 3 backup ignored recorded purges

- **Found by:** a model, from reading the code.
- **Symptom:** without `retention_days`, a reused id was answered as a duplicate.
- **Cause:** the generation starts under the backup's ledger version, which has no purge records.
- **Fix:** each command of a hold carries them once the site has version 4.
- **Tests:** `RetentionTest.RecordedPurgeAppliesToABackupOfVersion3`, which failed without the fix.
- **Cost:** each leader of a hold reads the records.

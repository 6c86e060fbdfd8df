# A recovery continued without its records

- **Found by:** independent tester (a model), recovery.
- **Symptom:** after `cp -a` had given `revoked_keys/` to root, `force-recover` succeeded. A resolved task ran again, and a revoked key worked.
- **Cause:** every reader of the records logged its error, and returned what it had.
- **Fix:** the readers return the error, also for a dangling link. The replica then only joins a running quorum, refuses
  `force-recover`, starts no generation, and names the directory in `ledger status`. It retries, so a repair needs no restart.
- **Rejected:** refusing to start the brain. That would also stop its arms, and the running quorums that it could join.
- **Tests:** `tests/cases/recovery/recovery_unreadable_records.py`, `tests/system/test_history_records.py`, `OldReplicaTest`.
- **Cost:** a site whose records are unreadable does not return from a power cut until they are repaired.

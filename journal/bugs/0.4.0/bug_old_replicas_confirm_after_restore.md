# Old replicas confirmed tasks after a restore

- **Found by:** independent tester (a model), recovery.
- **Symptom:** replicas that were switched on after a restore elsewhere accepted 9 to 45 tasks, and then quarantined them.
- **Cause:** they asked only each other, and the restored leader announces itself only every 250 ms.
- **Fix:** a quorum that restarts asks every configured brain. One without a replica says so. Shared records stop it too
  ([the record](bug_return_to_old_history.md)).
- **Tests:** `tests/cases/recovery/old_replicas_confirm_after_restore.py`, `OldReplicaTest` (without records).
- **Cost:** a restart of all voters takes 0.5 s if a configured brain is silent or of an earlier release.
- **Not covered:** a later history that does not answer in that time counts as out of reach. Waiting for every brain would make each site
  depend on all machines.

# A ledger that could not commit looked available

**Found by** an independent tester (a model), access.

**Symptom.** 7 of 7 writes got 503 while `status` exited with 0 and no alert was pending.

**Cause.** `status` tested only a read, which needs no sync.

**Fix.** [One health test](bug_hung_disk_replica_looks_healthy.md) fails a leader whose entry waits 3 s for a majority.
`status` then exits with 1, the dashboard shows it, and `FleetbrainLedgerStalled` fires.

**Tests.** `LeaderIsUnhealthyWhileNoMajoritySyncs`, `deploy/prometheus/alerts_test.yml`, and the case of this name.

**Cost.** Operators must install the new rules. Until a site's first write, hung followers raise only the warning.

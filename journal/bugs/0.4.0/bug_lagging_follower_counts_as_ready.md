# A follower that acknowledged nothing was ready

**Found by** an independent tester (a model), ledger.

**Symptom.** After 10 s without an acknowledgement, or while it copied a snapshot, `/readyz` gave 200 and
`check-restart` counted it.

**Cause.** Both read only the role and the known leader.

**Fix.** [One health test](bug_hung_disk_replica_looks_healthy.md). A follower keeps the leader's commit index even from
an append that it rejects, and is not healthy during a snapshot transfer.

**Tests.** `HealthMonitorTest`, and the case of this name.

**Cost.** A follower on a slow link is not ready while it is over 3 s behind.

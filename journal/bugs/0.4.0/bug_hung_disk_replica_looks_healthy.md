# A replica with a hung disk counted as healthy

**Found by** an independent tester (a model), access.

**Symptom.** After 30 s a follower had applied 3 of 303 entries. It was ready, no alert was pending, and `check-restart`
approved the restart that stopped the site.

**Cause.** Five checks each judged a replica by its role, which heartbeats keep without a sync.

**Fix.** The replica alone decides `is_healthy`, and every check reads that. `HealthMonitor` fails it if a sync, a
commit, its lag or the leader's wait for its reply exceeds 3 s, the API's timeout. Time, not an entry count, separates a
busy replica from a stalled one. An idle replica syncs once a second, because an idle site would otherwise hide a hung
disk until the approved restart. That sync rewrites one zero after the log's data, so that it reaches the disk and
changes no content. An append states for how long the leader has had no reply, which reveals a one-way partition.

**Rejected, without being built.** Treating a slow sync as a storage failure: closing the store waits for that same
sync. Idle syncs in virtual runs: nothing there reads the health, and their random draws would change every seed's
history.

**Tests.** `ReplicaHealthTest`, `HealthMonitorTest`, `tests/system/test_blocked_brain.py`, and the case of this name.

**Cost.** One sync a second for each idle replica, which a write may have to wait for. A fault shows after 3 to 4 s. One
added field each in the append and the replica's report. Brains of earlier releases are still judged by their role.

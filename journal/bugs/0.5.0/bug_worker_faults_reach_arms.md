# Three faults of workers stopped healthy arms (fixed)

- **Found by:** independent tester (a model), accelerators.
- **Decision:** [explicit states](../../decisions/brain/input_states.md).

| Symptom | Cause | Fix | Tests |
|---|---|---|---|
| A worker that the brain replaced to update its isolation got a healthy arm quarantined | Only SIGTERM counted as a stop from outside, and even that failed a trial | Any stop by the supervisor counts. Such a batch is interrupted, which blames a robot only the third time in a row | `InterruptionTest`, the case `isolation_restart_quarantines_arm` |
| Arms were moved back again and again to a brain whose waypoints were far outside the limits | Only the robot judged a finite chunk, so the brain stayed ready and looked empty | The worker is corrupt, and serves nobody | `OutputMonitorTest`, the case `corrupt_worker_attracts_arms` |
| The documented rolling restart stopped arms | `/readyz` succeeded with one of four workers, and `brain check-restart` looked only at the ledger | `/readyz` waits for every first warm-up. The check fails while workers are missing and the rest is below the demand | The case `ready_before_workers_stops_arms` |

A complete pool passes the check even in overload, because no wait would add capacity.

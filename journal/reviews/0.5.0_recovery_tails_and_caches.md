# Review of the recovery tails and of worker caches

Model-reviewed, by a reviewer that wrote neither.

## Failover, power-on and lossy paths

The product code of commits ad47d4dd, a8ecdc1f, a09e2571, a1fbfb44 and 36754eeb was read. No defect was found. The first four add tests, and remove or change no line of an existing one.
The new expected failure of `copy_ends_before_restart_600010053` is a weaker check: that file's own seed passed before.

The faster confirmation of a failure moves more arms after a short pause of their owner. These are owner changes for each of 30 camera arms on 3 brains, in 20 s of
virtual time, as means of 4 seeds. No run after the change had avoidable fallback.

| Fault | Commit 6ef60a70 | Commit 484ab7bd |
|---|---|---|
| Nine pauses of 60 ms | 0 | 0 |
| Of 120 ms | 0.33 | **1.48** |
| Of 200 ms | 2.84 | 3.38 |
| 5% and 15% loss on the robots' own links | 0; 0.01 | 0.03; 0.03 |

## Worker caches

One run with real processes, configured from [the guide](../../docs/guides/worker_caches.md): 3 brains of 2 Python workers, and 6 picking arms. The faults were an exception in a
half-written batch, a killed worker, pauses of 0.06, 0.12 and 2 s, a killed owner, and a restart of all brains.

The policy checked each of 2,003 uses of a cache for its robot, task and scene, the order of requests, its age, `is_cache_new` and `cache_age_s`, and that it was neither freed nor half written.
None failed. The only fallback was 56 ms, when all brains were killed.

**Found:** `count_bytes` gave 0 for arrays inside an object, such as a dataclass, so `robot_mib` did not bound such a cache.

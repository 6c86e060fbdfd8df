# A faulty version can violate P4 and P8

**Open.** The fuzzer draws no faulty version. For these runs, `draw_rollouts` gave every seed a rollout and 10 s more, and its first version a fault.

| Fault | Stages | Seeds | Failed |
|---|---|---|---|
| None | As drawn | 1001-2000 | 0 |
| NaN, exception, stall, crash, hang, or batches 50% slower | As drawn | 1-300 | 9, of which [one is fixed](../decisions/placement/rollouts.md#faulty-versions-under-the-fuzzers-faults) |
| Crash, hang, or batches 50% slower | As drawn | 1001-2000 | 7 |
| All but NaN | A canary of at most 50% that awaits 2 attempts | 1001-3500 | 8 |

The last row needs no excuse in the checker, but 0.32% is above the 0.21% that CI allows.

## Causes

| Cause | Seeds | A fix needs |
|---|---|---|
| A brain calls NaN a fault of its version only after three robots. Fewer are refused for 5 s in each attempt, until 15 attempts have failed | 16, 47, 129, 144, 276 | A trial of refused inputs on the old version. The present verdict is a quarantine, and a refusal causes none, so each bad task would stop a sound version |
| The first stage is 100%, or awaits no attempt, so the version is no canary when its first task arrives | 94, 189, 211, and the seven of row 3 | A canary stage, which is the default. P4 cannot hold without a brain that works |
| In that case the version quarantines the robot, and the quarantine outlasts the stop by 5 to 28 s | 1400, 1496, 1815 | A quarantine that names its version. The 32 bits that a robot carries are full |
| In that case a quarantined robot's stalls and hangs also count as the input's, so the version is stopped late or never | 211 (436 s), 1161 (never) | The same |

Rejected by reasoning: a brain whose version is stopped blames no robot, as a canary does. If a poisonous input has stopped a sound version,
the other robots of that batch would wait for the old version to load.

## With a canary stage

- Seed 1017: a robot with a bad input [moves before its failure is known](limit_failed_batches_before_result.md).
- Seeds 2001, 3277 and 3355 miss P4 by 20 to 970 ms, and pass with a sound version. They were not traced.
- Seeds 2168 (P4), 2171 (P8: no suspension after 7 failed grasps), 2363 (P8) and 3260 (a position jump of 1.5 times the limit) fail with a sound version too. The first three were not traced.
  In 3260 only the gripper jumps, from 80 to 75.5 mm with the arm at rest, within 4 s of a restart. That matches the [return of the fingers](limit_old_or_lost_journal.md); the tick was not identified.

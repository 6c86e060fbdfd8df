# Pools, tighter limits and the speed scale

A cluster had one policy and one joint list. The joint fingerprint covers the limits, so even the same arm with a
lower speed limit was refused. The alternatives below were rejected by reasoning: none was built or measured.

## Pools

| Decision | Chosen | Rejected |
|---|---|---|
| Configuration | A brain selects its pool at load, and `control` and `policy` then mean that pool. The scheduler is unchanged, and a new policy key is per pool by itself. | A pool lookup at each use. |
| Who names a robot's pool | Its program, at boot, because the joints are there too. | Enrollment: it would admit released SDKs to named pools, but could contradict the program. |
| Placement | One instance for each pool. A load report goes to the pool that the brain states, so a brain that has not restarted since a change is usable in neither. | A filter in each rule: medians and mean loads would still mix pools. |
| Task leveling | One leveler. Its capacity rule is per brain, and only robots with a task's labels compete for it. | One for each pool: an unlabelled task would ignore a less loaded pool. |
| A grant outlasts its brain's pool | Each request names its pool, and the brain refuses any other. | The fingerprint alone: two pools can have equal joints. |

The pool methods of `ClusterConfig` were first in a source file, and the link failed: the cores use only the header.

## Limits

| Option | Assessment |
|---|---|
| Leave it to the robot's limiter | Joints lag independently, and the gripper opens on schedule at the wrong position. |
| Pass the limits to the policy | A learned policy ignores them. |
| Time-optimal retiming of each chunk | Faster with one slow joint. But a chunk can start with a turn that is infeasible at the present speed, and a speed scale would not slow a policy that is already below the limits. |
| A time scale that is constant in each chunk, and steps between chunks | No resampling. Each 10% step removes 19% of the deceleration without lowering the speed, so a braking arm overshoots. |
| **A time scale that ramps within the chunk** | Keeps the path. It needs resampling during a ramp, and the last chunk's scales on the brain. |

A robot learns the pool's limits from its first `REASON_JOINT_MISMATCH`, which costs one round trip for each start.
A robot with the pool's limits at full speed sends no additional byte. A plan outside a tighter range is refused,
because a clamped one could release an item at the wrong position.

## Pools in scenarios

| Decision | Chosen | Rejected |
|---|---|---|
| The checker | One `RunContext` and `Availability` for each pool, on a copy of the scenario whose `policy` and `control` are that pool's. No robot check changed. Airtime is summed over all pools | A pool lookup in each of about 25 uses of the horizon and the rate |
| A pool's brains | An explicit list | A range: racks are ranges too, so a pool would share one rack |
| Other joints | The toy arm under other names. Half of the fuzzer's pools keep equal names, so that only the pool's name separates them | Another joint count needs a second work cell and planner. The physics example covers it |
| The fuzzer | The last stage adds 1 to 3 brains and moves robots to them, in 20% of the seeds without outdated brains | Taking brains from the default pool makes it infeasible |

With the stage forced on, 8 of 3,000 seeds failed, against 7 of the same seeds without it. Seven of the 8 were examined, and
all had a rollout. None was a chunk or a grant of another pool. Three showed a hole in [rollouts](rollouts.md#a-site-without-canaries)
that only pools make common.

`scenarios/rollout/two_pools.toml` had 0 to 12.8 ppm of avoidable fallback in six runs with real processes on a quiet machine.
In one, a site had not completed its rollout. The likely cause is that two canary arms waited for a task, so the first stage is now 50%.

## Evidence for limits, and what is missing

An arm with 40% of the velocity and 16% of the acceleration completes a pick with real processes, and so does one that is
scaled to 0.3 while it moves. The replay tests cover the retiming of outputs at a constant scale.

- Scenarios have no tighter limits or speed scales, so these have not run under random faults.
- The deviation from the plan during a ramp is not measured. A rising scale, and a named pool with an earlier release's
  leader, have no test.

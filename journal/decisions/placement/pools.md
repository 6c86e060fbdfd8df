# Pools

**Problem.** A cluster had one policy and one joint list. Two arm types needed two different files, and `config reload` then always failed.
Arms with other tensors shared a brain by taking turns, under seven timers, and [could still starve](../../bugs/0.5.0/bug_interrupted_arm_stops_all_tasks.md).

The alternatives below were rejected by reasoning. None was built or measured, except where an earlier, unreleased design (1cf4112a) is named.

| Decision | Chosen | Rejected |
|---|---|---|
| Configuration | A brain selects its pool at load, and `control` and `policy` then mean that pool. The scheduler is unchanged, and a new policy key is per pool by itself | A pool lookup at each use |
| Who names a robot's pool | Enrollment writes it into the credentials, and each boot repeats it | The robot's program, as in 1cf4112a: an operator could not move an arm without a new program. The ledger alone: it would admit older SDKs to named pools, but a restore from before the enrollment would put the arm on the default pool's model |
| No chunk of another pool | The pool is hashed into the joint fingerprint that each request already carries. It costs no byte, and does not depend on the leader | The pool in the grant's MAC: it trusts a leader, which can be of an earlier release after a restore. A field in each request, as in 1cf4112a |
| Placement | One unchanged `Placement` for each pool, on a configuration that has only its brains. Zones and the scaling advice are then per pool with no code of their own | A filter in each rule: medians and mean loads would still mix pools |
| A site's robots in each pool | `expected_robots` times the pool's fraction of the listed workers. It only seeds the first placement and the shares | A key for each site and pool, as in 1cf4112a |
| Tasks | The leader gives each robot the label `pool=NAME`. Queues, retries and `unassignable` need no change | A `pool` field of tasks: a second kind of requirement in the state machine, the CSV reader and the client |
| A task without the label | Any arm may take it, as with all labels | Only the default pool: two pools of one arm type could then share no queue |
| Task leveling | One leveler. Its capacity rule is per brain, and only robots with a task's labels compete for it | One for each pool: an unlabelled task would ignore a less loaded pool |
| A joining brain's policy | `[pools.NAME.policy]` of its own file | `[policy]` as a fallback: a stale copy of the cluster's file would serve the default model to a pool with equal joints |
| A second tensor layout in one pool | It is served while it fits, and otherwise shed with a reason that names pools | Refusing it always: a fleet could not add a camera arm by arm |

**A hazard found while writing the tests.** A brain that restarts in another pool stops reporting to its old pool's placement. Its refusal was then
matched against its last report, whose fingerprint is the right one, and every brain of the pool counted as incompatible. A mismatch
from a lost or foreign owner now only replaces the owner: `PoolTest.RobotLeavesAnOwnerThatHasRestartedInAnotherPool`.

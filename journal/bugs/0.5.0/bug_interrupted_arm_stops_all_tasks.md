# One interrupted arm stopped every task of its brain during a change of layouts

**Found by** an independent tester (a model), grippers. No release had this bug.

**Symptom.** One arm waited in `kInterrupted`, and a task was pinned to an arm of a layout that did not fit beside it. The site made 0 picks in 40 s in place of 69.

**Cause.** A [change of layouts](../0.4.0/bug_excluded_layout_starves_pinned_task.md) stopped all assignments until the running tasks had ended. An interrupted arm's task ends only with a person's help.

**First fix, in 0.4.0.** A change stopped assignments for 15 s, and after that for 60 s in every 5 minutes.

**Rejected.** Shedding the old task after a timeout. The brain cannot tell an interrupted arm from a slow one that holds an item.

**Cost.** While both tasks remain, the brain starts no task for a fifth of the time.

The other layout's tasks also waited until the attempt was settled, and could starve behind overlapping tasks of over 60 s each.

**Fix.** Each layout gets a [pool](../../decisions/placement/pools.md), and layouts no longer take turns. No brain stops its assignments.

**Tests.** The cases `interrupted_arm_stops_all_tasks` and `excluded_layout_starves_pinned_task`.

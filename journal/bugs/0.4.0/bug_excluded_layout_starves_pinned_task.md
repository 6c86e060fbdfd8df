# A task that was pinned to an arm of a shed layout starved

**Found by** an independent tester (a model), control. No release had this bug.

**Symptom.** With a 220 ms policy, three arms worked on a backlog. The pinned task of a fourth arm with another tensor shape never ran, or
was assigned and then returned. The tester also saw fewer picks, and shed arms that kept changing their owner.

**Cause.** The brain selects layouts, the ledger assigns tasks, and neither knew the other's decision. The selected layout always had a task,
so it kept its rank. An excluded arm got tasks whenever it had a chunk. A standby offered capacity to an arm that it had just excluded.

**Fix.**

- The load report lists the excluded robots. They get no task, and no retry waits for them. A held robot counts with the layout of its last task.
- The reply lists those for which a task waits. The brain then reports `is_changing_layouts`, which stops the assignments of every site. Once the
  running tasks have ended, the layout that has waited longest is selected, and gets tasks for at least 5 s.
- A brain offers no capacity to a robot whose layout it has excluded and would exclude again.

**Rejected.** Preempting the selected layout returns its tasks. Giving a turn to every active robot makes arms flap that are active without a task.

**What failed.** At first every pinned task requested a turn. An arm whose pinned tasks were queued behind 100 shared ones took shared ones
in its turns, and the site made 15 picks in 45 s in place of 30. Now the pinned task must be the robot's next.

**Cost.** During a change, arms idle until the brain's longest running task has ended, [within a bound](../0.5.0/bug_interrupted_arm_stops_all_tasks.md). Tasks with labels request turns even if the selected layout could take them.
Two layouts can still both get a task, and one then returns it: within one load report of a change, or for a held arm's first task on a brain.

Since 0.5.0, [pools](../../decisions/placement/pools.md) replace the turns.

**Tests.** The case `excluded_layout_starves_pinned_task`, `CoverageTest.*Layout*`, `TaskLevelingTest.*Layout*` and `RetryDoesNotWaitForAnExcludedRobot`.

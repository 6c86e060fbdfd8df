# One interrupted arm stopped every task of its brain during a change of layouts

**Found by** an independent tester (a model), grippers. No release had this bug.

**Symptom.** One arm waited in `kInterrupted`, and a task was pinned to an arm of a layout that did not fit beside it. The site made 0 picks in 40 s in place of 69.

**Cause.** A [change of layouts](../bugs/0.4.0/bug_excluded_layout_starves_pinned_task.md) stopped all assignments until the running tasks had ended. An interrupted arm's task ends only with a person's help.

**Fix.** A change stops assignments for 15 s, and after that for 60 s in every 5 minutes.

**Rejected.** Shedding the old task after a timeout. The brain cannot tell an interrupted arm from a slow one that holds an item.

**Cost.** While both tasks remain, the brain starts no task for a fifth of the time.

**Tests.** The case `interrupted_arm_stops_all_tasks`, and `CoverageTest.TaskThatNeverEndsStopsAssignmentsForABoundedTime`.

**Still open.** The other layout's tasks wait until the attempt is settled, or their arm moves to another brain. They can also starve behind
overlapping tasks of over 60 s each: `CoverageKnownIssueTest.TaskThatNeverEndsStarvesAnotherLayout`.

# A held arm kept the layout of a task from an earlier boot

- **Found by:** independent tester (a model), grippers. No release had this bug.
- **Symptom:** an arm restarted with the same tensors as the others, and got no task of a backlog: 0 picks in place of 16.
- **Cause:** a held arm counts with the layout of its last task, which only another task would have updated.
- **Fix:** a new boot discards that layout.
- **Test:** `CoverageTest.HeldRobotIsReportedWithTheLayoutOfItsNewestTask`.
- **Cost:** after a restart, an arm whose layout still does not fit can get one task and return it. An arm that changes its tensors while
  it is held, without a restart, keeps the old layout until the backlog ends or a task is pinned to it.

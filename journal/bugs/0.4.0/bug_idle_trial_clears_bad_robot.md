# An idle trial cleared a robot that crashed the model with every task

- **Found by:** independent tester (a model), policy.
- **Symptom:** 17 crashes in 35 s, and 6 s of fallback for the other arms.
- **Cause:** the policy skips its model for idle arms, so the trial after the lost task proved nothing.
- **Fix:** an idle trial restores service, but the next task starts with a trial. The quarantine lists the failed tasks, until a success
  with a task. The third quarantines the whole robot. After the second, the leader assigns it nothing until the worker has recovered.
- **Rejected:** clearing only by a trial with a task, which leaves a healthy arm quarantined after one bad task. Counting exceptions,
  with which a run of malformed tasks would quarantine every arm.
- **Tests:** `BlameTest.IdleTrialsDoNotClearARobotThatFailsEveryTask`, `RetryTest.RobotWhoseSecondTaskHasStoppedAWorkerWaitsForItsRecovery`, and the case `tests/cases/policy/idle_trial_clears_bad_robot.py`.
- **Cost:** such a robot costs 4 crashes, at most 3 at a time. Three crashing tasks in a row quarantine a healthy arm.
  The list travels through the leader only, because the robot's 32 bits are full. `Quarantine` has three new fields.

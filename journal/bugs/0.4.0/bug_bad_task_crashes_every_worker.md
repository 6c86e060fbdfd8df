# One task crashed every worker

- **Found by:** independent tester (a model), policy.
- **Symptom:** 10 crashes, no brain ready, and 12 s of fallback for the other arms.
- **Cause:** each attempt cost two workers, and the retry's backoff of 1 to 8 s ignored a model load of 15 s.
- **Fix:** the brain reports when the worker will have served again for as long as it was down, and the leader delays that task's
  retry until then. A quarantine of the whole robot, or `robot release`, ends the delay.
- **Rejected:** the quarantine's own 8 times. The task may be a good one on a bad robot.
- **Tests:** `RetryTest.TaskThatHasStoppedAWorkerWaitsForItsRecovery`, `RetryTest.TaskDoesNotWaitOnceItsRobotIsBlamed`, and the case `tests/cases/policy/bad_task_crashes_every_worker.py`.
- **Cost:** such a task takes longer to fail. Each of its attempts still costs up to two workers, for half of the time.

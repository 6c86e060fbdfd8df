# A stall of the model quarantined a healthy arm

- **Found by:** independent tester (a model), policy.
- **Symptom:** one stall of 2.6 s on all workers quarantined a working arm for 40 s.
- **Cause:** an idle input, for which the policy skips its model, was the proof of the worker's health before the trial.
- **Fix:** a trial with a task needs a reference with a task: a recent batch, a stored input, or else the example. If such an input fails,
  the failures within one horizon before it blame no robot.
- **Tests:** `FailingModelTest.StallsOfTheModelQuarantineNoRobot`, and the case `tests/cases/policy/model_stall_quarantines_arm.py`.
- **Cost:** a brain stores a second input, and a trial can wait for one more batch. With one worker, a stall that starts during a trial still fails it.

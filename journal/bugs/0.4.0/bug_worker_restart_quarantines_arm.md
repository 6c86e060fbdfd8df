# A restart of the workers quarantined a healthy arm

- **Found by:** independent tester (a model), policy.
- **Symptom:** SIGTERM to both workers quarantined an idle arm for 30 s, within 4 restarts.
- **Cause:** the trial went to a worker that was already dead. Repeated restarts also raised the arms' trials to 8 and 64, so that a later one hit a trial.
- **Fix:** a worker must have finished a batch since the newest failure before it runs a trial. An exit by SIGTERM does not raise the number of trials.
- **Tests:** `CalibrationTest.TrialNeedsABatchOfItsKindSinceTheNewestFailure`, `BlameTest.TerminatedWorkersRequireOneTrialEachTime`,
  `PythonPolicyTest.TellsATerminationFromACrash`, and the case `tests/cases/policy/worker_restart_quarantines_arm.py`.
- **Cost:** one batch before a trial. A worker that is ended during a trial still fails it, and repeated SIGKILLs of one worker still count, because an input can cause both.

# A worker that raised on every task was never replaced

- **Found by:** independent tester (a model), clients.
- **Symptom:** a Python policy that skips its model for idle arms broke, as after a sticky CUDA error. In 28 s one brain
  made no pick, 9-13 good tasks failed, healthy arms got 77-79 quarantines, and the brain stayed ready. 0.3.0 does the same.
- **Cause:** only the example told a broken process from a bad input, and the default example has no task.
- **Fix:** the adapter keeps the inputs of two tasks that succeeded. If a task raises and no task of its batch gets a chunk, it
  runs the input of another task, of another robot if it has one. If that [raises too](bug_finished_task_reference_restarts_worker.md), the worker fails.
- **Bound on restarts:** a task that breaks each process also raises, so its robot is quarantined. The next process runs the failed reference in its warm-up. If it raises again, the reference is discarded, so
  an input that has become invalid causes one restart.
- **Rejected:** failing the worker when the scheduler's calibration raises. A failed calibration excuses the trial before it, so a
  task that breaks the process would restart workers without a backoff. Keeping the reference in the worker process: a task that
  breaks a new process before any other has succeeded would leave it broken.
- **Tests:** `ReferenceInputsTest`, and the case `tests/cases/policy/broken_task_path_fails_good_tasks.py`.
- **Cost:** a raising task takes one more call of the policy: at most one each second, and none when the same task repeats its
  exception. Each worker keeps two inputs in memory. With one worker, four arms and a 220 ms policy, a raising task cost the other
  arms 0.4-2.7 s of fallback (mean 1.1 s), and 0.3-1.9 s (mean 0.7 s) before: 8 tasks each, on a loaded host.
- **Limits:** before a worker has succeeded with another task, and for a model that returns values that are not finite instead of
  raising, only `example_task` detects the fault. A fault that a restart does not repair is blamed on the tasks after one restart.

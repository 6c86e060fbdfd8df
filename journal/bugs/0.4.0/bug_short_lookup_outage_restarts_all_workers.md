# A short outage of a policy's dependency restarted every worker

- **Found by:** independent tester (a model), latest fixes. No release had this bug.
- **Symptom:** a service that the policy calls for each task refused connections for 0.3 s. All three brains replaced their workers, and
  every arm stopped for the 10 s in which the model loaded.
- **Cause:** the [check for a broken process](bug_broken_task_path_fails_good_tasks.md) took one exception for proof, milliseconds after the task's.
- **Fix:** the exceptions must last 2 s, with no task's success between them.
- **Test:** `tests/cases/policy/short_lookup_outage_restarts_all_workers.py`.
- **Cost:** a broken process runs 2 s longer, and its failure can be blamed on another robot's batch. A longer outage still restarts the workers,
  as an exception of the example does.

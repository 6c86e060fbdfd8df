# Each bad task restarted a worker whose policy raises on finished tasks

- **Found by:** independent tester (a model), failover. No release had this bug.
- **Symptom:** the policy reads a file for each task, which the client deletes after the pick. Three tasks without a file caused
  three restarts, and 9 s of fallback for an uninvolved arm.
- **Cause:** the [check for a broken process](bug_broken_task_path_fails_good_tasks.md) ran the input of a finished task, and took its
  exception for proof. Each good task supplied a new such input.
- **Fix:** the exception [counts](bug_short_lookup_outage_restarts_all_workers.md) only with the failed task's message, or the third time while no task succeeds. If the next process
  raises on the input too, the check stops for an hour.
- **Tests:** `ReferenceCheckTest`, `ReferenceThatANewProcessRefusesCausesOneRestart`, and the case
  `tests/cases/policy/finished_task_reference_restarts_worker.py`.
- **Cost:** a broken process whose messages differ fails two more tasks. A policy that raises one message for bad and for finished
  tasks still has one needless restart for each worker and hour, and a process that breaks in that hour is not replaced.

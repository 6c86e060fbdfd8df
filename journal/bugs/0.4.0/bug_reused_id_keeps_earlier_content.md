# A reused id kept the content of its purged task

- **Found by:** independent tester (a model), recovery.
- **Symptom:** the backup held a task as queued. The erased history picked and purged it, and ran a new task with its id. If the new task's arm
  reported first, a requeue of its doubt ran the old payload again, and the 409 for its resubmission advised another id, which ran it twice.
- **Cause:** the later attempt was attached to the old task. The earlier pick was then counted apart, but the task kept its content.
- **Fix:** that pick now clears the content, so the task is as the other order of the reports leaves it. A task that was requeued meanwhile returns
  to `in_doubt`, and one that has run again with the old content gets an alarm. The 409 says to wait for the reports, and to use another id
  only for a task that has not run.
- **Tests:** the cases `reused_id_doubt_requeues_old_task` and `reused_id_advice_repeats_pick`; `ReusedIdContentTest`.
- **Cost:** the task's `submitted_at` becomes the time of the report.
- **Related:** [an earlier task without a pick](bug_reused_id_pick_closes_cancelled_task.md).

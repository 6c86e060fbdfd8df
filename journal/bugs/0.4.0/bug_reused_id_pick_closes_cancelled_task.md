# The pick of a reused id closed a cancelled task

- **Found by:** independent tester (a model), record.
- **Symptom:** the backup held a task as queued. The erased history cancelled and purged it, and picked a new task with its id. After the
  restore, the old task was `picked` without an alarm, and the advice of the 409 moved the item again.
- **Cause:** no report shows a cancellation, so the pick equals one of a task that had stayed queued.
- **Fix:** the ledger says that it cannot tell. If the task was submitted before a recorded purge's bound, an erased pick that no purge had
  passed raises `picked_after_close`, and an erased doubt cannot be requeued. A reported pick of the earlier task ends both.
- **Rejected on paper:** clearing the content. It would lose the payload of a task that had really stayed queued.
- **Tests:** the case of this name; `ReusedIdContentTest`.
- **Cost:** the same applies to a task that had waited for longer than the retention period, or was submitted within the hour of the newest
  purged task's end. Its doubt must be resolved as `failed`, and submitted with another id.

# A late report marked a later task with the same id as picked

- **Found by:** independent tester (a model), record.
- **Symptom:** an arm returned after a restore, a purge and a reuse of its tasks' ids. 3 of 3 new tasks became `picked` without running.
- **Cause:** an earlier generation's pick applied to any unpicked task with its id, because that task can be a resubmission.
- **Fix:** once a task that closed in generation G has been purged, the retention period has passed since G began, so no client resubmits a task
  from before G. Each later submission stores G. An earlier generation's pick is then counted without a task, with an `alarm` event.
  The id's tombstone lists the picks that were counted, so three picks of one id also count as three in any order; they counted as two.
- **Rejected:** a tombstone for each task that closes after a recovery. It grows without a bound while one arm stays unreported.
- **Tests:** the case of this name, and `PurgedOutcomeTest`.
- **Cost:** 8 bytes in each task after such a purge. An `unknown` outcome of the purged task is ignored if its id is in use again.

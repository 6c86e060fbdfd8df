# Four faults around the fix for reused ids

An independent tester (a model) found them in a review of [that fix](bug_reused_id_keeps_earlier_content.md). Each has the case of its name. No fix has a cost.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `late_pick_of_oldest_attempt_crashes_brains` | Every replica crashed | A full list of attempts had dropped the record that the new alarm read | A missing record raises no alarm |
| `reused_id_fails_backup_verification` | `ledger backup verify` rejected sound backups | The task whose content was cleared was in no count | It counts as purged with a retained pick |
| `old_id_advice_repeats_queued_task` | A queued task ran under both ids | The 409 did not say to cancel it | It does |
| `resolved_reuse_of_started_task_loses_pick` | One of two picks was counted, and a consumer missed the other | Any resolution of the task counted as that of its interrupted attempt | A resolution of a later attempt does not |

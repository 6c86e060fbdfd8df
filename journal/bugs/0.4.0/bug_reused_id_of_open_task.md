# A restore confused a reused id with a task that the backup held as open

- **Found by:** the fuzzer, with the retention stage forced on for every seed: 128, 611, 767 and 803; 721, 919, 952 and 1114.
- **Symptom:** the backup held a task as started. The erased history picked and purged it. After the restore, a new task with its id
  was answered as a duplicate and never ran, without an alarm. If the new task had run before the restore, two items counted as one, with `picked_twice`.
- **Cause:** only a closed task could count as purged. A restore also raises a started task's attempt above all erased ones, so the new task's attempt did not look later.
- **Fix:** a task that was submitted before the bound of the erased purges, was open at a recovery, and has not run since, answers a submission with 409.
  A reported pick that a purge had passed is compared by its own attempt, in either order of the reports.
- **Failed attempt:** refusing only while the task is open. An operator's resolution closes it, and the reuse passed as a duplicate again (seed 767).
- **Tests:** `StartedTaskInBackupTest`.
- **Cost:** after a recovery, a true duplicate of a task that stayed open for longer than the retention period gets 409.

# The third use of a failed id was not counted

- **Found by:** independent tester (a model), fixes.
- **Symptom:** the backup held an id as failed, and two later tasks with it were picked. The restore counted one, with a false `picked_twice`.
- **Cause:** the first pick raised `picked_after_close`, and a task with an alarm does not count as purged.
- **Fix:** a pick that a recorded purge had passed raises no alarm for a `retryable` task.
- **Test:** the case of this name.
- **Cost:** none.
